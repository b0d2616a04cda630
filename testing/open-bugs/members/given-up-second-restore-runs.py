#!/usr/bin/env python3
"""A restore of a restored ledger is given up for one of the first backup, and its machine comes back. CONTROL=1: both were of the first backup."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def scenario(n):
    def restore(backup, machine, aside):
        n.stop(*n.nodes(), "ledger")
        (n.dir / "ledger").rename(n.dir / aside)
        for folder in n.dir.glob("*/data"):
            shutil.rmtree(folder)
        n.must(f"ledger restore --from {backup} --data ledger --block-ms 150")
        os.environ["XDG_STATE_HOME"] = str(n.dir / machine)
        n.start("ledger", *n.nodes())
        assert until(lambda: all(map(n.is_ready, n.nodes())))

    os.environ["XDG_STATE_HOME"] = str(n.dir / "machine-a")
    n.found()
    n.must(f"ledger backup --from {n.url('ledger')} --to first")
    restore("first", "machine-b", "of-a")
    n.must(f"ledger backup --from {n.url('ledger')} --to second")
    restore("first" if CONTROL else "second", "machine-c", "of-b")
    restore("first", "machine-d", "of-c")
    n.must(f"fund {n.key('ann')} --key funder.key --ether 5")
    n.blocks(25)

    n.stop("ledger")
    shutil.rmtree(n.dir / "ledger")
    (n.dir / "of-c").rename(n.dir / "ledger")
    os.environ["XDG_STATE_HOME"] = str(n.dir / "machine-c")
    n.start("ledger")
    if code := until(n.processes["ledger"].poll, 15):
        assert code == 7, n.log("ledger")
        return None
    n.must(f"fund {n.key('bob')} --key funder.key --ether 5")
    balance = int(n.rpc("eth_getBalance", n.addresses["ann"], "finalized"), 16)
    return f"after 15 s the given-up ledger confirms payments, and Ann has {balance}; exit codes: {[it.poll() for it in n.processes.values()]}"


main(scenario)
