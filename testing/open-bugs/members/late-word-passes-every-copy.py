#!/usr/bin/env python3
"""The operator creates blocks.newest just after a node has vouched. CONTROL=1: just before."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def scenario(n):
    def start_on(machine):
        os.environ["XDG_STATE_HOME"] = str(n.dir / machine)
        n.write("ledger.log", "")
        n.start("ledger")

    os.environ["XDG_STATE_HOME"] = str(n.dir / "machine-a")
    n.found()
    ann, bob = map(n.key, ["ann", "bob"])
    n.blocks(15)
    n.stop(*n.nodes())
    n.stop("ledger")

    # A proper move. The log asks for the file, and the operator makes it.
    start_on("machine-b")
    assert until(lambda: "may be an old copy" in n.log("ledger")), n.log("ledger")
    if CONTROL:
        n.write("ledger/blocks.newest", "")
    n.start(*n.nodes())
    assert until(lambda: n.is_ready("ledger"))
    if not CONTROL:
        n.write("ledger/blocks.newest", "")
    n.blocks(25)
    n.processes["ledger"].send_signal(signal.SIGSTOP)
    shutil.copytree(n.dir / "ledger", n.dir / "snapshot")
    n.processes["ledger"].send_signal(signal.SIGCONT)
    n.must(f"fund {ann} --key funder.key --ether 5")
    n.blocks(15)
    n.stop(*n.nodes(), "ledger", how=signal.SIGKILL)

    shutil.rmtree(n.dir / "ledger")
    (n.dir / "snapshot").rename(n.dir / "ledger")
    start_on("machine-c")
    if not until(lambda: n.is_ready("ledger"), 12):
        assert "may be an old copy" in n.log("ledger"), n.log("ledger")
        return None
    n.must(f"fund {bob} --key funder.key --ether 5")
    return f"nobody vouched for the old copy. It confirms payments, and Ann has {int(n.rpc('eth_getBalance', ann, 'finalized'), 16)} of her 5 ether"


main(scenario)
