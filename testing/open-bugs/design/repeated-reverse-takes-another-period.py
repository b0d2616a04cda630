#!/usr/bin/env python3
"""Pay for a wrong month is reversed, the right month is paid, and 'reverse' is repeated. CONTROL=1: no repeat."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def story(r):
    boss, ann = r.keys("boss", "ann")
    r.create("--name", "Acme")
    r.must("payroll", "fund", 100000, key="boss")
    r.must("payroll", "hire", r.write("staff.csv", "name,address,salary", f"Ann,{ann},4000"), "--yes", key="boss")
    pay = ["payroll", "pay", r.write("pay.csv", "address,bonus", f"{ann},0"), "--hold", "--yes", "--period"]
    reverse = ["payroll", "reverse", ann, "--note", "Wrong month"]
    r.must(*pay, "2027-02", key="boss")
    r.must(*reverse, key="boss")
    r.must(*pay, "2027-01", key="boss")
    if not CONTROL:
        r.run(*reverse, key="boss")
    r.run("payroll", "release", key="boss")
    return r.treasury() != 96000 and "the repeat took back the correction, and Ann is not paid"


play(story)
