#!/usr/bin/env python3
"""Under 0.2.0 a friend recovers a worker and hands the account back. After the upgrade the worker can take all the friend's tokens.
VEILPAY_RELEASE names the program of 4cd33282."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
import rig
from rig import *

NEW, rig.BIN = BIN, os.environ["VEILPAY_RELEASE"] if "VEILPAY_RELEASE" in os.environ else sys.exit(2)


def story(r):
    boss, ann, friend, fresh = r.keys("boss", "ann", "friend", "fresh")
    firm = r.create()
    r.must("payroll", "hire", r.write("staff.csv", "address,salary", f"{ann},4000"), key="boss")
    r.must("token", "deposit", 9000, "--reference", "savings", key="friend")
    holder = "ann"
    for name, address in [("fresh", fresh)] if CONTROL else [("friend", friend), ("fresh", fresh)]:
        r.must("recovery", "set", address, key=holder)
        r.must("recovery", "use", ann, key=name)
        holder = name
    assert r.tokens("friend") == 9000
    r.must("down")
    rig.BIN = NEW
    r.must("up")
    r.ledger = r.setting("ledger")
    r.run("recovery", "set", boss, key="friend")  # The friend has no way to end it.
    try:
        r.cast_send("fresh", firm, "recoverTokens(address,address,uint256)", ann, friend, 2 ** 200)
    except RuntimeError as error:
        if "revert" not in str(error):
            raise
        print("recoverTokens was refused")
    r.settle()
    left, taken = r.tokens("friend"), r.tokens("fresh")
    print(f"the friend holds {left}, and the worker {taken}")
    return left != 9000 and f"the worker took ${taken} of the friend's own savings"


play(story, block_ms=100)
