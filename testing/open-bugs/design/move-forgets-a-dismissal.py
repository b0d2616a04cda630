#!/usr/bin/env python3
"""A worker is dismissed with a debt, the firm moves, and the old staff file is given again. CONTROL=1: no move."""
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
    r.must("advance", 1500, key="bo")
    r.must("payroll", "dismiss", bo, key="boss")
    if not CONTROL:
        r.move()
    r.run("payroll", "hire", "staff.csv", key="boss")
    if r.run("advance", 2800, key="bo").code == 0:
        return "Bo, dismissed and owing $1,500, was hired again without --rehire or --yes, and drew $2,800 more"


play(story)
