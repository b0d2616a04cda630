#!/usr/bin/env python3
"""An approver that is a contract wallet checks its first proposal with --dry-run. CONTROL=1: a plain key."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from keys import *


def story(r):
    boss, cfo, ann = r.keys("boss", "cfo", "ann")
    approver = cfo if CONTROL else wallet_of(r, "cfo")
    acting = () if CONTROL else ("--wallet", approver)
    r.create("--books-only")
    r.must("payroll", "fund", 50000, key="boss")
    hire(r, ann)
    r.must("payroll", "officers", "--employer", boss, "--approver", approver, "--consent", r.consent("cfo", boss, approver, *acting), key="boss")
    pay = ("payroll", "pay", r.write("pay.csv", "address,bonus", f"{ann},0"), "--period", "2027-01", "--proposal", "a.json")
    assert r.run(*pay, key="boss", quiet=True).code == 5
    count = lambda: int(r.rpc("eth_getTransactionCount", cfo, "latest"), 16)
    before = count()
    r.run(*pay, "--dry-run", *acting, key="cfo")
    return count() != before and "the dry run sent a transaction"


play(story, block_ms=100, more=PAGES)
