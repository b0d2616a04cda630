#!/usr/bin/env python3
"""Usage: first_release.py CHECKOUT NAME

Makes NAME.tar.xz and NAME.json in ../b170554. CHECKOUT is one of b170554, after `make build tools`.
"""

import json
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from first_story import play
from freezer import FROZEN_AT, HERE, Site, check, environment, store, wait_for_checkpoints

SHAPES = {
    "one-ledger": "--operators 20 --key-nodes 13 --block-ms 300",
    "three-ledgers": "--operators 4 --key-nodes 4 --gateways 2 --block-ms 200 --ledger-nodes 3",
    "anvil": "--operators 4 --key-nodes 4 --gateways 1 --no-registrar",
}
ANVILS_FIRST_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
DEPOSITS = [("ann", 1200), ("ann", 34)]
PLEDGES = [("ann", 2**32 - 1), ("bo", 70_001), ("di", 5)]


@contextmanager
def anvil(site: Site) -> Iterator[str]:
    """Gives the options by which `up` uses it. It writes its state when it ends."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    options = f"--block-time 0.25 --slots-in-an-epoch 3 --gas-limit 2000000000 --balance 1000000000 --timestamp {FROZEN_AT}"
    command = f"anvil {options} --quiet --port {port} --dump-state anvil.json"
    (site.folder / ".veilpay").mkdir()
    funder = site.folder / ".veilpay/funder.key"
    funder.touch(0o600)
    funder.write_text(ANVILS_FIRST_KEY)
    with subprocess.Popen(command.split(), cwd=site.folder, env=site.env) as process:
        try:
            time.sleep(3)
            yield f"--ledger http://127.0.0.1:{port} --funder {funder}"
        finally:
            process.terminate()


def play_apps(site: Site, checkout: Path, project: Path, pages: str) -> dict[str, Any]:
    (project / "src/apps").mkdir(parents=True)
    (project / "node_modules").symlink_to(checkout / "node_modules")
    for name in ("foundry.toml", "src/Veil.sol", "src/apps/Tally.sol"):
        shutil.copy(checkout / "contracts" / name, project / name)
    for file in (HERE / "apps.mjs", *site.folder.glob("*.key")):
        shutil.copy(file, project)
    [jar] = re.findall(r"file=src/Jar.sol\n(.*?)```", (checkout / "docs/contracts.md").read_text(), re.DOTALL)
    (project / "src/Jar.sol").write_text(jar)
    urllib.request.urlretrieve(f"{pages}/network.json", project / "network.json")
    author = Site(project, site.env)
    author.run("forge", "build", "--quiet", "--use", str(checkout / ".tools/bin/solc"))
    at = json.loads(author.run("node", "apps.mjs", json.dumps({"deposits": DEPOSITS, "pledges": PLEDGES})))
    sums = {"jar": DEPOSITS, "revealed": PLEDGES, "open": PLEDGES[:-1]}
    return {app: {"address": at[app], "sum": sum(amount for _, amount in parts)} for app, parts in sums.items()}


def freeze(checkout: Path, name: str, scratch: Path) -> None:
    site = Site(scratch / "site", environment(checkout, scratch))
    site.folder.mkdir()
    with ExitStack() as running:
        ledger = running.enter_context(anvil(site)) if name == "anvil" else ""
        running.callback(site.veilpay, "down")
        pages = site.veilpay(f"up --pad-scale 0 {SHAPES[name]} {ledger}")["pages"]
        expected = play(site)
        expected["apps"] = play_apps(site, checkout, scratch / "project", pages)
        check(site, expected["reads"])
        wait_for_checkpoints(site)
    store(site, expected, HERE / "../b170554" / name)


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in SHAPES:
        sys.exit(f"{__doc__}NAME is one of: {', '.join(SHAPES)}")
    with tempfile.TemporaryDirectory() as folder:
        freeze(Path(sys.argv[1]).resolve(), sys.argv[2], Path(folder))
