#!/usr/bin/env python3
"""A due run is held by a late --hold. A dry run of its file and the pay itself must agree. CONTROL=1: no hold."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from keys import *


def story(r):
    boss, ann = r.keys("boss", "ann")
    r.create("--books-only")
    hire(r, ann)
    pay = ("payroll", "pay", r.write("pay.csv", "address,bonus", f"{ann},0"), "--period", "2027-01")
    assert r.run(*pay, "--yes", key="boss", quiet=True).code == 4  # Due: the treasury is short.
    if not CONTROL:
        r.must(*pay, "--hold", key="boss")
    r.must("payroll", "fund", 50000, key="boss")
    dry, real = r.run(*pay, "--dry-run", key="boss").code, r.run(*pay, key="boss").code
    return not dry and real and f"the dry run exits 0, and the pay {real}"


play(story, block_ms=100, more=PAGES)
