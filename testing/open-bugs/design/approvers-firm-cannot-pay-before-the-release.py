#!/usr/bin/env python3
"""On the code of 0.2.0 (VEILPAY_RELEASE), this program makes no change in a firm with an approver. CONTROL=1: the old program."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *

import rig
rig.BIN = os.environ.get("VEILPAY_RELEASE") or sys.exit(2)


def story(r):
    boss, cfo, ann = r.keys("boss", "cfo", "ann")
    r.create()
    r.must("payroll", "fund", 50000, key="boss")
    r.must("payroll", "hire", r.write("staff.csv", "address,salary", f"{ann},4000"), key="boss")
    r.must("payroll", "officers", "--employer", boss, "--approver", cfo, "--consent", r.consent("cfo", boss, cfo), key="boss")
    if not CONTROL:
        rig.BIN = BIN
    pay = ("payroll", "pay", r.write("pay.csv", "address,bonus", f"{ann},0"), "--period", "2027-01", "--proposal", "a.json")
    r.run(*pay, "--dry-run", key="boss")
    codes = [r.run(*pay, key=it).code for it in ["boss", "cfo", "boss"]]
    return codes != [5, 0, 0] and f"the firm cannot pay: the three runs exit {codes}"


play(story, block_ms=100)
