#!/usr/bin/env python3
"""Starts old ledgers under load, while witnesses lose power and disks. Exits 1 if one makes anything final."""
import argparse
import collections
import shutil
import signal
import socket
import sys
import time
from collections.abc import Sequence

from rig import COUNTER, SENDERS, Broken, Node, Rig, transaction

REFUSED, HALTED = 3, 7


def cut_power(rig: Rig, nodes: Sequence[Node]) -> None:
    """Most cuts come in the middle of a sync."""
    first = rig.rng.choice(nodes)
    first.disk.order("fuse", f"{rig.rng.randint(1, 4)} /disk" if rig.rng.random() < 0.8 else None)
    deadline = time.monotonic() + 1
    while not first.has_exited() and time.monotonic() < deadline:
        time.sleep(0.01)
    first.disk.order("fuse")
    rig.harness.signal_all([node.process for node in nodes], signal.SIGKILL)
    for node in nodes:
        node.kill()
        node.disk.lose_power()


def start(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.start()


def copy_disks(rig: Rig, nodes: Sequence[Node], name: str) -> None:
    cut_power(rig, nodes)
    for node in nodes:
        shutil.rmtree(f"{node.disk.root}/{name}", ignore_errors=True)
        shutil.copytree(node.disk.path, f"{node.disk.root}/{name}")


def take_back(rig: Rig, witnesses: Sequence[Node]) -> None:
    """All the ledger's nodes come back with old disks, and so do these witnesses."""
    machines = [*rig.nodes, *witnesses]
    copy_disks(rig, machines, "old")
    start(machines)
    rig.advance(rig.rng.choice([8, 20, 60]))
    copy_disks(rig, machines, "newest")
    others = [witness for witness in rig.witnesses if witness not in witnesses]
    cut_power(rig, others)
    for node in machines:
        node.disk.replace(f"{node.disk.root}/old")
    start([*machines, *others[rig.rng.randint(0, 1):]])

    def has_ended() -> Node | None:
        rig.faults += [f"old node {node.seat} answers" for node in rig.nodes if node.call("eth_blockNumber")]
        return next((node for node in rig.nodes if node.has_exited()), None)

    refused = rig.wait("a refusal", has_ended)
    if refused.process.returncode != REFUSED or "it is an old copy" not in refused.log():
        raise Broken(f"node {refused.seat} ended with {refused.process.returncode}: {refused.log()[-600:]}")
    for node in rig.nodes:
        node.kill()
        node.disk.replace(f"{node.disk.root}/newest")
    start([*rig.nodes, *(witness for witness in others if witness.has_exited())])


def old_folder(rig: Rig) -> None:
    take_back(rig, [])


def old_machine(rig: Rig) -> None:
    take_back(rig, [rig.rng.choice(rig.witnesses)])


def witnesses_lose_power(rig: Rig) -> None:
    victims = rig.rng.sample(rig.witnesses, rig.rng.randint(1, 3)) + rig.nodes * rig.rng.randint(0, 1)
    cut_power(rig, victims)
    time.sleep(rig.rng.choice([0, 2]))
    start(victims)


def witness_loses_its_disk(rig: Rig) -> None:
    """While another is down, so the third is alone."""
    emptied, down = rig.rng.sample(rig.witnesses, 2)
    cut_power(rig, [emptied, down])
    emptied.disk.replace()
    emptied.start()
    assert_seals_and_finalizes_nothing(rig, rig.roles()[0])
    down.start()


def assert_seals_and_finalizes_nothing(rig: Rig, node: Node) -> None:
    def height(tag: str) -> int:
        return int(rig.wait("a block", lambda: node.call("eth_getHeaderByNumber", tag))["number"], 16)

    nonce = int(rig.wait("a nonce", lambda: node.call("eth_getTransactionCount", SENDERS[3], "latest")), 16)
    raw = transaction(4, nonce, COUNTER, 200_000, (1).to_bytes(32, "big"))
    sent = rig.wait("its hash", lambda: node.call("eth_sendRawTransaction", raw))
    block = int(rig.wait("its receipt", lambda: node.call("eth_getTransactionReceipt", sent))["blockNumber"], 16)
    rig.wait("more blocks", lambda: height("latest") > block + 20)
    if height("finalized") >= block:
        raise Broken(f"block {block} became final without witnesses")


def cut_off_and_restored(rig: Rig) -> None:
    """The ledger runs on without witnesses, which have moved to other ports, while it is restored elsewhere."""
    leader, successor = rig.roles()[0], Node(rig, 3)
    ports = [witness.port for witness in rig.witnesses]
    cut_power(rig, rig.witnesses)
    for witness in rig.witnesses:
        with socket.create_server((witness.host, 0)) as free:
            witness.port = free.getsockname()[1]
        witness.url = f"http://{witness.host}:{witness.port}"
    start(rig.witnesses)
    successor.is_a_trial = False
    try:
        assert_seals_and_finalizes_nothing(rig, leader)
        successor.run(["restore", "--from", leader.data, "--data", successor.data, "--block-ms", str(rig.block_ms),
                       *rig.witness_options()])
        if successor.process.wait() != 0:
            raise Broken(f"the restore failed: {successor.log()[-600:]}")
        successor.disk.lose_power()
        successor.start()
        rig.wait("the restored node", successor.is_ready, running=[successor])
        assert_seals_and_finalizes_nothing(rig, leader)
        successor.finalized = rig.finalized
        if errors := rig.audit(successor):
            raise Broken(errors[0])

        was_final = rig.finalized
        cut_power(rig, rig.witnesses)
        for witness, port in zip(rig.witnesses, ports, strict=True):
            witness.port = port
            witness.start()
        halted = rig.wait("the old ledger to halt", lambda: next((it for it in rig.nodes if it.has_exited()), None))
        if halted.process.returncode != HALTED or rig.finalized != was_final:
            raise Broken(f"it ended with {halted.process.returncode}, at final block {rig.finalized}")
    finally:
        successor.kill()


PLAYS = [old_folder, old_machine, witnesses_lose_power, witness_loses_its_disk]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--nodes", type=int, choices=[1, 3], default=3)
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--seed", type=int, default=1)
args, tally = parser.parse_args(), collections.Counter[str]()
with Rig(args.nodes, args.seed, slots=20) as rig:
    try:
        start(rig.nodes)
        rig.advance(20)
        deadline = time.monotonic() + args.seconds
        while time.monotonic() < deadline:
            for play in rig.rng.sample(PLAYS, len(PLAYS)):
                print(play.__name__, flush=True)
                play(rig)
                tally[play.__name__] += 1
                rig.advance(10)
                rig.wait("every witness", lambda: all(it.is_ready() for it in rig.witnesses), running=rig.witnesses)
                if errors := rig.audit(rig.rng.choice(rig.nodes)):
                    raise Broken(errors[0])
        cut_off_and_restored(rig)
        print(f"HELD through {rig.finalized} final blocks and a restore: {dict(sorted(tally.items()))}")
    except Broken as fault:
        print(f"BROKEN: {fault}\nafter {dict(sorted(tally.items()))}")
        sys.exit(1)
