#!/usr/bin/env python3
"""The first run after a move takes the number of a run before it. CONTROL=1: it is given --run 2."""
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
    r.move()
    ask = lambda: r.run("payroll", "totals", "--run", 1, "--json", key="boss")
    before = json.loads(ask().stdout)["amounts"]["gross"]
    r.write("february.csv", "address,bonus", f"{ann},500", f"{bo},0")
    r.must("payroll", "pay", "february.csv", "--period", "2027-02", "--yes", *(["--run", 2] if CONTROL else []), key="boss")
    after = ask()
    r.run("payslip", "--run", 1, key="ann")
    if after.code == 0 and json.loads(after.stdout)["amounts"]["gross"] != before:
        return f"run 1 had a gross of ${before}, and the same command now says ${json.loads(after.stdout)['amounts']['gross']}"


play(story)
