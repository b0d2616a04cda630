#!/usr/bin/env python3
"""A leaver and the employer ask the new address about the time before the move. CONTROL=1: they ask the old one."""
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
    old = r.firm
    r.move()
    if CONTROL:
        r.use(old)
    answers = [("never hired", r.run("payslip", key="bo")),
               ("never hired", r.run("payslip", "--year", 2027, key="bo")),
               ("not a dismissed worker who owes", r.run("payroll", "debt", bo, key="boss")),
               ("nobody was paid", r.run("payroll", "register", "--period", "2027-01", key="boss")),
               ("nobody was paid", r.run("payroll", "grant-auditor", r.keys("auditor")[0], "--run", 1, key="boss"))]
    false = [words for words, it in answers if words in it.text]
    return false and f"Bo was paid for January and owes $1,500, but the answers were: {false}"


play(story)
