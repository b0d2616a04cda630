#!/usr/bin/env python3
"""A run was sent with --hold. A pay that would release it is paused, and another clerk gives --hold again. CONTROL=1: the run was due without a hold."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from keys import *


def story(r):
    boss, ann = r.keys("boss", "ann")
    r.create("--books-only")
    hire(r, ann)
    pay = ("payroll", "pay", r.write("pay.csv", "address,bonus", f"{ann},9000"), "--period", "2027-01", "--yes")
    assert r.run(*pay, *([] if CONTROL else ["--hold"]), key="boss").code == (4 if CONTROL else 0)
    r.must("payroll", "fund", 50000, key="boss")
    running = subprocess.Popen(r.argv(pay, "boss"), cwd=r.dir, env=r.env, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    count = lambda: int(r.rpc("eth_getTransactionCount", boss, "latest"), 16)
    before, end = count(), time.time() + 40
    try:
        while count() == before and time.time() < end:
            time.sleep(0.01)
        running.send_signal(signal.SIGSTOP)
        r.settle()
        assert count() == before + 1  # Its proof of the treasury.
        assert not r.run(*pay, "--hold", key="boss").code and r.json("payroll", "totals", key="boss")["is_due"]
        running.send_signal(signal.SIGCONT)
        print("the pay exits", running.wait(60), running.stderr.read())
    finally:
        running.kill()
    return not r.json("payroll", "totals", key="boss")["is_due"] and "the pay that --hold overtook has paid for good"


play(story, block_ms=200, more=PAGES)
