#!/usr/bin/env python3
"""After a recovery, a `token send` that names no firm pays a used reference again. CONTROL=1: it names the firm."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual()
    spare, landlord = net.keys("spare", "landlord")
    net.gas(net.ann, spare)
    net.ok("boss", "payroll", "pay", net.bonuses("jan.csv", (net.ann, 0), (net.bo, 0)), "--period", "2027-01", "--yes")
    rent = ["token", "send", 700, "--to", landlord, "--reference", "rent"]
    net.ok("ann", *rent)
    net.ok("ann", "recovery", "set", spare)
    net.ok("spare", "recovery", "use", net.ann)
    if not CONTROL:
        del net.env["VEILPAY_PAYROLL"]
    net.run("spare", *rent)
    if (got := net.tokens("landlord")) != 700:
        return f"the landlord has ${got} for one reference of $700"


main(scenario)
