#!/usr/bin/env python3
"""After a recovery, a token send that is repeated with its reference is made a second time."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def story(r):
    boss, ann, spare, landlord = r.keys("boss", "ann", "spare", "landlord")
    r.create()
    r.must("payroll", "hire", r.write("staff.csv", "address,salary", f"{ann},4000"), key="boss")
    r.must("token", "deposit", 3000, "--reference", "savings", key="ann")
    r.must("recovery", "set", spare, key="ann")
    rent = ("token", "send", 1200, "--to", landlord, "--reference", "rent-january")
    r.must(*rent, key="ann")
    if not CONTROL:
        r.must("recovery", "use", ann, key="spare")
    r.run(*rent, key="ann" if CONTROL else "spare")
    got = r.tokens("landlord")
    return got != 1200 and f"the landlord got ${got} under one reference"


play(story, block_ms=100)
