#!/usr/bin/env python3
"""One key signs for the wallets of two firms. CONTROL=1: each has its own signer."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from keys import *


def story(r):
    r.keys("boss", "other")
    heir, = r.keys("heir")
    firms = []
    for key, dollars in (("boss", 8000), ("other" if CONTROL else "boss", 500)):
        wallet = wallet_of(r, key)
        firm, acting = r.create("--reference", dollars), ("--wallet", wallet)
        r.must("payroll", "fund", 10000, key="boss")
        r.must("payroll", "officers", "--employer", wallet, "--consent", r.consent(key, wallet, None, *acting), key="boss")
        r.must("payroll", "withdraw", dollars, "--reference", "profit", *acting, key=key)
        firms.append((firm, acting))
    r.run("token", "balance", *acting, key=key)
    r.run("token", "withdraw", 8500, "--reference", "all", *acting, key=key)
    r.use(firms[0][0])
    left = r.json("token", "balance", *firms[0][1], key="boss")["balance"]
    return left != "8000.00" and f"the second wallet got the first one's $8,000, which has ${left} left"


play(story, block_ms=100, more=PAGES)
