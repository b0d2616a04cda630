#!/usr/bin/env python3
"""Reads `finalized` at replicas and mirrors while they fail. Exits 1 if an unmarked reply is older than one before it."""
import argparse
import collections
import http.client
import json
import random
import signal
import sys
import threading
import time

from rig import COUNTER, Broken, Node, Rig

READERS_PER_NODE = 3
# Each names a number that never falls.
READS = [("height", "eth_getBlockByNumber", ["finalized", False]), ("height", "eth_getHeaderByNumber", ["safe"]),
         ("count", "eth_getStorageAt", [COUNTER, "0x0", "finalized"]),
         ("count", "eth_getStorageAt", [COUNTER, "0x0", {"blockNumber": "finalized"}])]


class Mirror(Node):
    def __init__(self, rig: Rig, seat: int, sources: list[Node]) -> None:
        super().__init__(rig, seat)
        self.sources = ",".join(source.url for source in sources)

    def start(self, prefix: tuple = ()) -> None:
        self.run(["--data", self.data, "--listen", f"{self.host}:{self.port}", "--mirror-of", self.sources], prefix)


def read(rig: Rig, node: Node, highest: collections.Counter, lock: threading.Lock, tally: collections.Counter) -> None:
    """It gives up soon, so that a node which wakes finds calls that were made while it slept."""
    link = http.client.HTTPConnection(node.host, node.port, timeout=random.uniform(1, 3))
    while not rig.is_over:
        time.sleep(random.uniform(0, 0.04))
        what, method, params = random.choice(READS)
        floor = max(highest[what], rig.finalized if what == "height" else 0)
        try:
            link.request("POST", "/", json.dumps({"id": 0, "method": method, "params": params}))
            reply = link.getresponse()
            result = json.loads(reply.read())["result"]
        except (OSError, http.client.HTTPException, ValueError, KeyError):
            link.close()
            continue
        number, is_marked = int(result["number"] if what == "height" else result, 16), reply.getheader("ledger-stale")
        with lock:
            highest[what] = max(highest[what], number)
            tally["marked replies" if is_marked else f"replies of node {node.seat}"] += 1
        if number < floor and not is_marked:
            rig.faults.append(f"node {node.seat} gave the final {what} {number}, asked after {floor} was given")


def strike(rig: Rig, mirrors: list[Mirror], tally: collections.Counter) -> None:
    rng, (leader, *followers) = rig.rng, rig.roles()
    victims = rng.choice([[leader], [leader], followers[:1], followers, [leader, followers[0]], [rng.choice(mirrors)]])
    kind = rng.choice(["pauses", "pauses", "kills", "wipes"])
    tally[kind] += 1
    processes = [node.process for node in victims]
    rig.harness.signal_all(processes, signal.SIGSTOP if kind == "pauses" else signal.SIGKILL)
    time.sleep(rng.choice([0.3, 1, 4]))
    if kind == "pauses":
        return rig.harness.signal_all(processes, signal.SIGCONT)
    for node in victims:
        node.kill()
    if kind == "wipes":
        victims[0].disk.replace()
    for node in victims:
        node.start()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--seed", type=int, default=1)
args, tally = parser.parse_args(), collections.Counter[str]()
with Rig(3, args.seed, slots=20, can_lose_power=False, reorganizes=True) as rig:
    near = Mirror(rig, 3, rig.nodes)
    mirrors, shared = [near, Mirror(rig, 4, [near])], [collections.Counter(), threading.Lock(), tally]
    try:
        for node in rig.nodes + mirrors:
            node.start()
        for mirror in mirrors:
            threading.Thread(target=rig.watch, args=[mirror], daemon=True).start()
        for node in READERS_PER_NODE * (rig.nodes + mirrors):
            threading.Thread(target=read, args=[rig, node, *shared], daemon=True).start()
        rig.advance(20, rig.nodes + mirrors)
        deadline = time.monotonic() + args.seconds
        while time.monotonic() < deadline:
            strike(rig, mirrors, tally)
            rig.advance(3, rig.nodes + mirrors)
        if not all(tally[f"replies of node {node.seat}"] for node in rig.nodes + mirrors):
            raise Broken("a node marked every reply")
        print(f"HELD through {rig.finalized} final blocks: {dict(sorted(tally.items()))}")
    except Broken as fault:
        print(f"BROKEN: {fault}\nafter {dict(sorted(tally.items()))}")
        sys.exit(1)
    finally:
        for mirror in mirrors:
            mirror.kill()
