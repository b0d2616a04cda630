#!/usr/bin/env python3
"""The rates rise while a move waits for a debt. CONTROL=1: they stay."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def story(r):
    boss, ann, bo = r.keys("boss", "ann", "bo")
    r.create("--first-release")
    r.must("payroll", "fund", 100000, key="boss")
    r.write("staff.csv", "address,salary,limit", f"{ann},4000,2800", f"{bo},4000,2800")
    r.must("payroll", "hire", "staff.csv", "--yes", key="boss")
    r.write("pay.csv", "address,bonus", f"{ann},0", f"{bo},0")
    r.must("payroll", "pay", "pay.csv", "--period", "2027-01", "--run", 1, "--yes", key="boss")
    r.must("advance", 300, key="ann")
    assert r.run("payroll", "move", "--paid-until", "2027-01-31", key="boss").code == 4
    if not CONTROL:
        r.run("payroll", "rates", "--federal", 21, "--state", 5, "--social", 5, "--retirement", 0, key="boss")
    r.must("payroll", "pay", "pay.csv", "--period", "2027-02", "--run", 2, "--yes", "--again", key="boss")
    if all(r.run("payroll", "move", "--paid-until", "2027-02-28", key="boss").code for _ in range(2)):
        return "the old firm took the new rates, and now the move is refused every time"


play(story)
