#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def scenario(n):
    n.found(delay=1)
    first, second = n.newcomer("o4"), n.newcomer("o5")
    n.blocks(25)
    n.change(f"replace {n.addresses['o3']}={first} --yes")
    change = f"replace {n.addresses['o2'] if CONTROL else first}={second} --yes"
    n.change(change)
    assert n.sits("o5")
    # One key node runs its command again, and the last one comes late.
    results = n.approve(change, by=["k0", "k3"])
    if any(it.returncode != 0 for it in results):
        return f"the very change that has just been made exits {results[0].returncode}: {results[0].text}"


main(scenario)
