#!/usr/bin/env python3
"""A 'pay' that stopped is given again with --hold. CONTROL=1: it had --hold from the start."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual("--books-only", deposit=1000)
    pay = ["payroll", "pay", net.bonuses("ann.csv", (net.ann, 15000)), "--period", "2027-01", "--yes"]
    if not CONTROL:
        net.ok("boss", *pay, code=4)
    if net.run("boss", *pay, "--hold").code != 0:
        return None
    net.ok("boss", "payroll", "fund", 100000)
    net.run("boss", "payroll", "pay", net.bonuses("bo.csv", (net.bo, 0)), "--period", "2027-01", "--yes")
    if net.run("boss", "payroll", "reverse", net.ann, "--note", "A zero too many").code != 0:
        return "`pay --hold` exited 0, and another file then paid Ann's payment for good"


main(scenario)
