#!/usr/bin/env python3
"""A payee learns one worker's gross if the run's only other payment is of $0. CONTROL=1: both are paid something."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    tax, = net.keys("tax")
    net.usual("--federal-to", tax)
    file = net.bonuses("spot.csv", (net.ann, 1234), (net.bo, 100 if CONTROL else 0))
    net.ok("boss", "payroll", "pay", file, "--period", "2027-01", "--off-cycle", "spot", "--yes")
    if net.tokens("tax") / dollars("0.22") == 1234:
        return "the payee's credit, divided by the public rate, is Ann's bonus"


main(scenario)
