#!/usr/bin/env python3
"""Fails if the manual links to a file or a heading that does not exist. The journal may name what is gone."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MANUAL = ["*.md", "docs/**/*.md", "sdk/README.md", "scenarios/README.md", "testing/*/README.md", "journal/README.md"]


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"\]\(.*?\)|[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\(([^): ]+)\)", page.read_text()):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
            yield f"{page.relative_to(ROOT)}: nothing is at {link}"


if __name__ == "__main__":
    pages = sorted(page for pattern in MANUAL for page in ROOT.glob(pattern))
    sys.exit("\n".join(problem for page in pages for problem in broken_links(page)) or None)
