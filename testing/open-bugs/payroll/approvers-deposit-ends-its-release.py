#!/usr/bin/env python3
"""The second approver deposits, and then releases a hold. CONTROL=1: the employer deposits."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual()
    net.with_cfo()
    file = net.bonuses("pay.csv", (net.ann, 0), (net.bo, 0))
    net.approved("payroll", "pay", file, "--period", "2027-01", "--yes", "--hold", "--proposal", "p.json")
    net.ok("boss" if CONTROL else "cfo", "payroll", "fund", 5, "--reference", "more")
    if net.run("cfo", "payroll", "release").code != 0:
        return "after adding money, the approver can no longer release alone"


main(scenario)
