#!/usr/bin/env python3
"""A signer leaves a wallet, and then saves and spends. The next signer's first visit comes after that. CONTROL=1: before."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from keys import *


def story(r):
    boss, ann, spare, bo = r.keys("boss", "ann", "spare", "bo")
    wallet = wallet_of(r, "ann")
    r.create()
    hire(r, wallet)
    r.must("recovery", "set", spare, "--with-tokens", "--wallet", wallet, key="ann")
    r.must("recovery", "set", "--wallet", wallet, key="ann")
    r.cast_send("ann", wallet, "replaceSigner(address)", bo)
    r.settle()
    if CONTROL:
        r.must("recovery", "use", wallet, "--wallet", wallet, key="bo")
    r.must("token", "deposit", 9000, "--reference", "savings", key="ann")
    r.must("token", "send", 1000, "--to", boss, "--reference", "rent", key="ann")
    r.run("recovery", "use", wallet, "--wallet", wallet, key="bo")
    taken = r.tokens("bo")
    return taken and f"the next signer took ${taken}, which she deposited after she had left the wallet"


play(story, block_ms=100, more=PAGES)
