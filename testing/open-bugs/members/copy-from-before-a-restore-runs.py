#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def scenario(n):
    os.environ["XDG_STATE_HOME"] = str(n.dir / "machine-a")
    n.found()
    n.must(f"ledger backup --from {n.url('ledger')} --to backup")
    n.stop(*n.nodes(), "ledger")
    (n.dir / "ledger").rename(n.dir / "old")
    for folder in n.dir.glob("*/data"):
        shutil.rmtree(folder)
    n.must(f"ledger restore --from {'old' if CONTROL else 'backup'} --data ledger --block-ms 150")
    n.start("ledger")
    assert until(lambda: n.is_ready("ledger"))
    n.start(*n.nodes())
    assert until(lambda: all(map(n.is_ready, n.nodes())))
    n.must(f"fund {n.key('ann')} --key funder.key --ether 5")
    n.blocks(25)

    # The old machine comes back in its place. All other nodes keep running.
    n.stop("ledger")
    shutil.rmtree(n.dir / "ledger")
    (n.dir / "old").rename(n.dir / "ledger")
    os.environ["XDG_STATE_HOME"] = str(n.dir / "machine-b")
    n.start("ledger")
    if code := until(n.processes["ledger"].poll, 25):
        assert code == 7, n.log("ledger")
        return None
    n.must(f"fund {n.key('bob')} --key funder.key --ether 5")
    balance = int(n.rpc("eth_getBalance", n.addresses["ann"], "finalized"), 16)
    return f"after 25 s the old copy still confirms payments, and Ann has {balance}; exit codes: {[it.poll() for it in n.processes.values()]}"


main(scenario)
