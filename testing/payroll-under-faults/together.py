#!/usr/bin/env python3
"""Plays rosters, pay dates and history together with the other features, while nodes fail and seats pass. See README.md."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from faults import Faults
from ledger import Witness
from main import start_all
from network import Network
from together_desk import Desk
from together_story import frozen_firm, new_firm

FROZEN = Path(__file__).resolve().parents[1] / "frozen/45467612/upgraded"
SWAP_WITHIN_S = 240


def excuse_spares(seats: int, nodes: list[Any]) -> None:
    """A node without a seat is never ready."""
    for node in [it for it in nodes if it.role == "operator"][seats:]:
        node.is_ready = lambda: True


def take_seats(desk: Desk, network: Network, faults: Faults, dice: random.Random) -> None:
    """Kills one operator more than the quorum can bear, and strikes as many key nodes as may fail, until a seat has passed."""
    nodes, key_nodes = network.of("operator"), network.of("keynode")
    weak = dice.sample(key_nodes, (len(key_nodes) - 1) // 3)

    def seated() -> tuple[set[str], int]:
        shown = desk.result(desk.insist("committee show"))["operators"]
        return {it["url"] for it in shown["members"]}, shown["threshold"]

    faults.calm.wait(dice.uniform(15, 30))
    (before, quorum), start = seated(), desk.now()
    dead = dice.sample([it for it in nodes if it.url in before], len(before) - quorum + 1)
    for node in dead:
        node.kill()
    while seated()[0] == before and desk.now() < start + SWAP_WITHIN_S:
        faults.strike(dice.choice(["kill", "pause", "wipe"]), weak, dice.uniform(0.2, 4))
        time.sleep(2)
    left = before - seated()[0]
    desk.compare("seats that passed", bool(left) and left <= {it.url for it in dead}, True)
    desk.record["faults"].append({"kind": "swap", "nodes": [it.name for it in dead], "start": start, "end": desk.now()})
    print(f"{len(left)} seats passed after {desk.now() - start:.0f} s", flush=True)
    for node in dead:
        node.start()


def play(options: argparse.Namespace, root: Path, record: dict[str, Any]) -> None:
    began, calm, mishaps, seed = time.monotonic(), threading.Event(), record["mishaps"], options.seed

    def now() -> float:
        return round(time.monotonic() - began, 3)

    shape = ["--operators", options.operators, "--key-nodes", options.key_nodes, "--spares", 2, "--block-ms", 250, "--pad-scale", 0.02]
    network = Network(os.environ["VEILPAY_BIN"], root, [] if options.frozen else shape, mishaps)
    network.dir, network.file = root / ".veilpay", root / ".veilpay/network.toml"
    desk = Desk(network.program, root, record, now, 0 if options.no_faults else 0.15)
    stories: list[Callable[[], None]] = [
        partial(new_firm, desk, f"{seed}/large", 27, False, True),
        partial(new_firm, desk, f"{seed}/approver", 5, True, True),
        partial(new_firm, desk, f"{seed}/books", 5, False, False),
    ]
    if options.frozen:
        subprocess.run(["tar", "-xf", FROZEN.with_suffix(".tar.xz")], cwd=root, check=True)
        frozen = json.loads(FROZEN.with_suffix(".json").read_text())
        record["parties"] = frozen["parties"]
        stories[2] = partial(frozen_firm, desk, f"{seed}/frozen", frozen["firms"]["boss"])
    strands = []
    try:
        network.up()
        network.take_over(partial(excuse_spares, options.operators))
        faults = Faults(network, Witness(network.of("ledger"), [], now), record, now, calm)
        on_operators, on_key_nodes, *others, _on_links = faults.strands([])
        firms = start_all(stories, mishaps)
        if not options.no_faults:
            strands = start_all(others, mishaps)
            if not options.frozen:
                take_seats(desk, network, faults, random.Random(seed))
            strands += start_all([on_operators, on_key_nodes], mishaps)
        deadline = time.monotonic() + options.seconds
        for firm in firms:
            firm.join(max(0, deadline - time.monotonic()))
        record["calm_at"] = now()
        calm.set()
        for thread in strands + firms:
            thread.join()
        for node in network.nodes:
            node.check_alive()
        if options.then:
            subprocess.run([*options.then.split(), network.file], check=False)
    finally:
        calm.set()
        for strand in strands:
            strand.join()
        network.down()


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--seconds", type=int, default=420, help="the longest that faults last, after the swap")
    parser.add_argument("--frozen", action="store_true", help="upgrade a network of 45467612, and go on with one of its firms")
    parser.add_argument("--no-faults", action="store_true", help="a control")
    parser.add_argument("--operators", type=int, default=7)
    parser.add_argument("--key-nodes", type=int, default=7)
    parser.add_argument("--then", help="a command to run at the end, which is given the network file")
    options = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    root = Path(tempfile.mkdtemp(prefix=f"together-{options.seed}-"))
    record: dict[str, Any] = {"seed": options.seed, "commands": [], "files": {}, "faults": [], "mishaps": [], "comparisons": 0}
    try:
        play(options, root, record)
    finally:
        root.with_suffix(".json").write_text(json.dumps(record))
        print(f"The record is {root}.json")
    print("Commands by exit code:", dict(Counter(it["code"] for it in record["commands"])))
    print("Faults:", dict(Counter(it["kind"] for it in record["faults"])))
    print(f"{record['comparisons']} comparisons, and {len(record['mishaps'])} violations", *record["mishaps"], sep="\n")
    if not record["mishaps"]:
        shutil.rmtree(root)
    return not record["mishaps"]


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
