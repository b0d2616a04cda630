#!/usr/bin/env python3
"""Fails if the manual or a comment names a page that does not exist, or no document cites a file in results/.

The journal may name what is gone.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MANUAL = ["*.md", "docs/**/*.md", "sdk/README.md", "scenarios/README.md", "testing/*.md", "testing/*/README.md", "journal/README.md"]


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"\]\(.*?\)|[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page: Path) -> Iterator[tuple[str, Path, str]]:
    """Each link as it is written, with the file and the heading that it leads to."""
    for link in re.findall(r"\]\(([^): ]+)\)", page.read_text()):
        path, _, anchor = link.partition("#")
        yield link, (page.parent / path if path else page).resolve(), anchor


def broken_links(page: Path) -> Iterator[str]:
    for link, target, anchor in links(page):
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
            yield f"{page.relative_to(ROOT)}: nothing is at {link}"


def broken_comments() -> Iterator[str]:
    search = ["git", "grep", "-IoE", r"\b(docs|journal)/[a-z0-9/-]+\.md", "--", ":!*.md", ":!journal", ":!results"]
    for found in subprocess.run(search, cwd=ROOT, capture_output=True, text=True).stdout.splitlines():
        source, page = found.split(":")
        if not (ROOT / page).exists():
            yield f"{source}: nothing is at {page}"


def uncited_results(pages: list[Path]) -> Iterator[str]:
    cited = {target for page in pages for _, target, _ in links(page)}
    for result in sorted(ROOT.glob("results/**/*.*")):
        if result not in cited:
            yield f"{result.relative_to(ROOT)}: no document links to it"


if __name__ == "__main__":
    manual = sorted(page for pattern in MANUAL for page in ROOT.glob(pattern))
    problems = [problem for page in manual for problem in broken_links(page)]
    problems += [*broken_comments(), *uncited_results([*manual, *ROOT.glob("journal/**/*.md")])]
    sys.exit("\n".join(problems) or None)
