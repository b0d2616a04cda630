#!/usr/bin/env python3
"""A helper has taken a worker over. Her key deposits savings, and the helper repeats. CONTROL=1: she also sends a dollar."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from keys import *


def story(r):
    boss, ann, helper = r.keys("boss", "ann", "helper")
    r.create()
    hire(r, ann)
    r.must("recovery", "set", helper, key="ann")
    r.must("recovery", "use", ann, key="helper")
    r.run("token", "deposit", 9000, "--reference", "savings", key="ann")
    assert r.tokens("ann") == 9000
    if CONTROL:
        r.must("token", "send", 1, "--to", boss, "--reference", "one", key="ann")
    r.run("recovery", "use", ann, key="helper")
    taken = r.tokens("helper")
    return taken and f"the helper took ${taken}, which her key itself had deposited since"


play(story, block_ms=100, more=PAGES)
