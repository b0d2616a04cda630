#!/usr/bin/env python3
"""One helper recovers two workers, and hands each account back to a new key. The first worker gets the tokens of all three."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def story(r):
    boss, ann, bob, helper, ann2, bob2 = r.keys("boss", "ann", "bob", "helper", "ann2", "bob2")
    r.create()
    r.must("payroll", "fund", 20000, key="boss")
    r.must("payroll", "hire", r.write("staff.csv", "address,salary", f"{ann},4000", f"{bob},6000"), key="boss")
    r.must("payroll", "pay", r.write("pay.csv", "address,bonus", f"{ann},0", f"{bob},0"), "--period", "2027-01", key="boss")
    r.must("token", "deposit", 900, "--reference", "savings", key="helper")
    people = [("ann", ann, ann2), ("bob", bob, bob2)]
    for name, account, fresh in people:
        r.must("collect", key=name)
        r.must("recovery", "set", fresh if CONTROL else helper, key=name)
        r.must("recovery", "use", account, key=name + "2" if CONTROL else "helper")
    for name, account, fresh in [] if CONTROL else people:
        if r.run("recovery", "set", fresh, "--hired-as", account, key="helper").code in (3, 4):
            return None  # The helper was stopped first.
        assert r.run("recovery", "use", account, key=name + "2").code == 0
    held = [r.tokens(it) for it in ("ann2", "bob2", "helper")]
    print("Ann, Bob and the helper hold", *held)
    return held[0] > 2800 and f"Ann earned $2800 and holds ${held[0]}; Bob earned $4200 and holds ${held[1]}"


play(story, block_ms=100)
