#!/usr/bin/env python3
"""Usage: third_release.py CHECKOUT NAME

Makes NAME.tar.xz and NAME.json in ../45467612. CHECKOUT is one of 45467612, after `make build tools`.
"""

import sys
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from freezer import HERE, Site, check, environment, store, wait_for_checkpoints
from second_release import SHAPES, running
from third_story import play


def freeze(checkout: Path, name: str, scratch: Path) -> None:
    site = Site(scratch / "site", environment(checkout, scratch, days_later=2) | {"XDG_STATE_HOME": str(scratch / "state")})
    site.folder.mkdir()
    if name == "upgraded":
        with tarfile.open(HERE / "../4cd33282/upgraded.tar.xz") as archive:
            archive.extractall(site.folder, [it for it in archive if it.name.startswith("./.veilpay") and not it.name.endswith("/clock")])
    with running(site, SHAPES[name]):
        expected = play(site, checkout)
        check(site, expected["reads"])
        wait_for_checkpoints(site)
    store(site, expected, HERE / "../45467612" / name)
    with running(site), ThreadPoolExecutor() as pool:
        list(pool.map(lambda steps: check(site, steps), expected["sequels"].values()))


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in SHAPES:
        sys.exit(f"{__doc__}NAME is one of: {', '.join(SHAPES)}")
    with tempfile.TemporaryDirectory() as folder:
        freeze(Path(sys.argv[1]).resolve(), sys.argv[2], Path(folder))
