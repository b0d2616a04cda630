#!/usr/bin/env python3
"""Usage: second_release.py CHECKOUT NAME

Makes NAME.tar.xz and NAME.json in ../4cd33282. CHECKOUT is one of 4cd33282, after `make build tools`.
"""

import sys
import tarfile
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from freezer import HERE, Site, check, environment, store, wait_for_checkpoints
from second_story import play

SHAPES = {"founded": "--operators 4 --key-nodes 4 --gateways 2 --block-ms 200 --pad-scale 0", "upgraded": ""}


@contextmanager
def running(site: Site, options: str = "") -> Iterator[None]:
    try:
        site.veilpay(f"up {options}")
        yield
    finally:
        site.veilpay("down")


def freeze(checkout: Path, name: str, scratch: Path) -> None:
    site = Site(scratch / "site", environment(checkout, scratch, days_later=1))
    site.folder.mkdir()
    if name == "upgraded":
        with tarfile.open(HERE / "../b170554/three-ledgers.tar.xz") as archive:
            archive.extractall(site.folder, [it for it in archive if it.name.startswith("./.veilpay") and not it.name.endswith("/clock")])
    with running(site, SHAPES[name]):
        expected = play(site)
        check(site, expected["reads"])
        wait_for_checkpoints(site)
    store(site, expected, HERE / "../4cd33282" / name)
    with running(site), ThreadPoolExecutor() as pool:
        list(pool.map(lambda steps: check(site, steps), expected["sequels"]))


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in SHAPES:
        sys.exit(f"{__doc__}NAME is one of: {', '.join(SHAPES)}")
    with tempfile.TemporaryDirectory() as folder:
        freeze(Path(sys.argv[1]).resolve(), sys.argv[2], Path(folder))
