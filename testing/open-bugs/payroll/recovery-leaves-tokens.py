#!/usr/bin/env python3
"""A worker whose spare key is lost in turn does not get that key's tokens back. CONTROL=1: only the hired key is lost."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual()
    first, second = net.keys("first", "second")
    net.gas(net.ann, first, second)
    net.ok("boss", "payroll", "pay", net.bonuses("jan.csv", (net.ann, 0), (net.bo, 0)), "--period", "2027-01", "--yes")
    collected = dollars(net.ok("ann", "collect", "--json").json["collected"])
    for lost, spare, address in [("ann", "first", first), ("first", "second", second)][:1 if CONTROL else 2]:
        net.ok(lost, "recovery", "set", address)
        net.ok(spare, "recovery", "use", net.ann)
    if (got := net.tokens(spare)) != collected:
        return f"the worker has ${got} of the ${collected} that she collected"


main(scenario)
