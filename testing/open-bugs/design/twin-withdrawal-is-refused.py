#!/usr/bin/env python3
"""Three clerks give the same withdrawal at once. CONTROL=1: one after another."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from keys import *


def story(r):
    boss, bank = r.keys("boss", "bank")
    r.create()
    r.must("payroll", "fund", 50000, key="boss")
    withdraw = ("payroll", "withdraw", 1000, "--to", bank, "--reference", "loan")
    start = lambda: subprocess.Popen(r.argv(withdraw, "boss"), cwd=r.dir, env=r.env, stdin=subprocess.DEVNULL)
    codes = [start().wait(60) for _ in range(3)] if CONTROL else [it.wait(60) for it in [start(), start(), start()]]
    return (got := r.tokens("bank")) and 4 in codes and f"they exit {codes}, and the withdrawal that was 'refused' has paid ${got}"


play(story, block_ms=500, more=PAGES)
