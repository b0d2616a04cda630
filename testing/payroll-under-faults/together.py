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

from buckets import give_buckets, harm_buckets
from faults import Faults
from ledger import Witness
from main import start_all
from network import Network, answers
from together_bureau import bureau_firm
from together_desk import Desk
from together_story import frozen_firm, new_firm

FROZEN = Path(__file__).resolve().parents[1] / "frozen/45467612/upgraded"
SWAP_WITHIN_S = 240


def excuse_spares(seats: set[str], nodes: list[Any]) -> None:
    """A node without a seat is never ready."""
    for node in [it for it in nodes if it.role == "operator" and it.url not in seats]:
        node.is_ready = lambda: True


def put_liars_before(nodes: list[Any], network: Network, record: dict[str, Any]) -> None:
    """Moves each node to another loopback address, and gives its own to a front that signs lies with its key."""
    for at, node in enumerate(nodes):
        public, config = node.url.removeprefix("http://"), node.dir / "node.toml"
        private = public.replace("127.0.0.1", "127.0.0.3")
        config.write_text(config.read_text().replace(f'listen = "{public}"', f'listen = "{private}"'))
        node.is_ready, node.may_leave = partial(answers, f"http://{private}/readyz?alone"), node.role == "operator"
        manner = "equivocate" if at % 2 else "lie"
        command = [Path(network.program).with_name("veilpay-lab"), "front", "--listen", public, "--node", f"http://{private}"]
        command += ["--network", network.file, "--identity", node.dir / "identity.key", "--history", node.dir / "history", "--behave", manner]
        node.harness.start(command, node.dir / "front.log")
        record["faults"].append({"kind": manner, "nodes": [node.name], "start": 0})


def seated(desk: Desk) -> tuple[set[str], int]:
    shown = desk.result(desk.insist("committee show"))["operators"]
    return {it["url"] for it in shown["members"]}, shown["threshold"]


def take_seats(desk: Desk, network: Network, faults: Faults, dice: random.Random) -> None:
    """Kills one operator more than the quorum can bear, and strikes as many key nodes as may fail, until a seat has passed."""
    nodes, key_nodes = network.of("operator"), network.of("keynode")
    weak = dice.sample(key_nodes, (len(key_nodes) - 1) // 3)

    faults.calm.wait(dice.uniform(15, 30))
    (before, quorum), start = seated(desk), desk.now()
    dead = dice.sample([it for it in nodes if it.url in before], len(before) - quorum + 1)
    for node in dead:
        node.kill()
    while seated(desk)[0] == before and desk.now() < start + SWAP_WITHIN_S:
        faults.strike(dice.choice(["kill", "pause", "wipe"]), weak, dice.uniform(0.2, 4))
        time.sleep(2)
    left = before - seated(desk)[0]
    desk.compare("seats that passed", bool(left) and left <= {it.url for it in dead}, True)
    desk.record["faults"].append({"kind": "swap", "nodes": [it.name for it in dead], "start": start, "end": desk.now()})
    print(f"{len(left)} seats passed after {desk.now() - start:.0f} s", flush=True)
    for node in dead:
        node.start()


def unseat_liar(desk: Desk, founders: set[str], liars: set[str]) -> None:
    start = desk.now()
    while seated(desk)[0] == founders and desk.now() < start + SWAP_WITHIN_S:
        time.sleep(2)
    left = founders - seated(desk)[0]
    desk.compare("a liar's seat passed", bool(left) and left <= liars, True)
    print(f"A liar's seat passed after {desk.now() - start:.0f} s", flush=True)


def play(options: argparse.Namespace, root: Path, record: dict[str, Any]) -> None:
    began, calm, mishaps, seed = time.monotonic(), threading.Event(), record["mishaps"], options.seed

    def now() -> float:
        return round(time.monotonic() - began, 3)

    shape = ["--operators", options.operators, "--key-nodes", options.key_nodes, "--block-ms", 250, "--pad-scale", 0.02]
    # With liars, one loses its seat and the others go on lying.
    spares = 1 if options.frozen or options.liars or options.operators < 7 else 2
    network = Network(os.environ["VEILPAY_BIN"], root, [*([] if options.frozen else shape), "--spares", spares], mishaps)
    network.dir, network.file = root / ".veilpay", root / ".veilpay/network.toml"
    desk = Desk(network.program, root, record, now, 0 if options.no_faults else 0.15)
    wallets: list[str] = []
    stories: list[Callable[[], None]] = [
        partial(new_firm, desk, f"{seed}/large", 27, False, True),
        partial(new_firm, desk, f"{seed}/approver", 5, True, True, wallets),
        partial(new_firm, desk, f"{seed}/books", 5, False, False),
    ]
    if options.frozen:
        subprocess.run(["tar", "-xf", FROZEN.with_suffix(".tar.xz")], cwd=root, check=True)
        frozen = json.loads(FROZEN.with_suffix(".json").read_text())
        record["parties"] = frozen["parties"]
        stories[2] = partial(frozen_firm, desk, f"{seed}/frozen", frozen["firms"]["boss"])
    if options.bureau:
        sizes = [options.largest, *random.Random(seed).choices(range(7, 16), k=options.bureau)]
        stories = [partial(bureau_firm, desk, f"{seed}/{at}", size, at) for at, size in enumerate(sizes)]
    strands, liars = [], list[Any]()

    def prepare(nodes: list[Any]) -> None:
        excuse_spares(founders, nodes)
        for role in ("operator", "keynode") if options.liars else ():
            members = [it for it in network.of(role) if role == "keynode" or it.url in founders]
            liars.extend(random.Random(seed).sample(members, (len(members) - 1) // 3))
        put_liars_before(liars, network, record)
        give_buckets(network.of("operator") if options.buckets else [])

    try:
        network.up()
        founders, _ = seated(desk)
        network.take_over(prepare)
        if options.wallets:
            wallets.extend(desk.wallets(9, network.of("ledger")[0].url))
        faults = Faults(network, Witness(network.of("ledger"), [], now), record, now, calm)
        on_operators, on_key_nodes, *others, _on_links = faults.strands([])
        firms = start_all(stories, mishaps)
        if not options.no_faults:
            strands = start_all([*others, *[partial(harm_buckets, faults, random.Random(f"{seed}/buckets"))] * options.buckets], mishaps)
            if options.liars:
                unseat_liar(desk, founders, {it.url for it in liars})
            else:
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
        if options.buckets and not options.no_faults:
            desk.compare("a harmed bucket that held something", any("objects" in it for it in record["faults"]), True)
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
    parser.add_argument("--liars", action="store_true", help="as many operators and key nodes lie as may; needs veilpay-lab beside the program")
    parser.add_argument("--wallets", action="store_true", help="the firm with an approver has contract wallets for it, its staff and its next employer")
    parser.add_argument("--bureau", type=int, metavar="FIRMS", help="instead, take so many small firms and a large one from HR exports to a quarter")
    parser.add_argument("--largest", type=int, default=1000, help="the staff of that large one")
    parser.add_argument("--buckets", action="store_true", help="operators keep a megabyte on their disks, and their buckets fail")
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
