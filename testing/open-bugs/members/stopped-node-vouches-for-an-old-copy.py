#!/usr/bin/env python3
"""A gateway has been down since a cold snapshot. It is the first to call that copy. CONTROL=1: it ran to the end."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def scenario(n):
    os.environ["XDG_STATE_HOME"] = str(n.dir / "machine-a")
    n.found()
    ann, bob = map(n.key, ["ann", "bob"])
    n.blocks(15)
    n.stop("g0", "ledger")
    shutil.copytree(n.dir / "ledger", n.dir / "snapshot")
    n.start("ledger", *["g0"] * CONTROL)
    assert until(lambda: n.is_ready("ledger"))
    n.must(f"fund {ann} --key funder.key --ether 5")
    time.sleep(int(os.environ.get("GOES_ON_S", 4)))
    n.stop(*n.nodes(), "ledger")

    shutil.rmtree(n.dir / "ledger")
    (n.dir / "snapshot").rename(n.dir / "ledger")
    os.environ["XDG_STATE_HOME"] = str(n.dir / "machine-b")
    n.start("ledger")
    assert until(lambda: "may be an old copy" in n.log("ledger")), n.log("ledger")
    n.start("g0")
    if not until(lambda: n.is_ready("ledger"), 10):
        return None
    n.must(f"fund {bob} --key funder.key --ether 5")
    return f"the old copy confirms payments, and Ann has {int(n.rpc('eth_getBalance', ann, 'finalized'), 16)} of her 5 ether"


main(scenario)
