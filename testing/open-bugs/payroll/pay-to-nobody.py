#!/usr/bin/env python3
"""An address in small letters with one wrong character is hired and paid with no question. CONTROL=1: it has its checksum."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual()
    right, = net.keys("cy")
    wrong = (right if CONTROL else right.lower())[:-1] + ("1" if right.endswith("0") else "0")
    net.write("new.csv", "name,address,salary", f"Cy Elm,{wrong},4200.00")
    if net.run("boss", "payroll", "hire", "new.csv").code != 0:
        return None
    file = net.bonuses("jan.csv", (net.ann.lower(), 0), (net.bo.lower(), 0), (wrong, 0))
    if net.run("boss", "payroll", "pay", file, "--period", "2027-01").code == 0:
        return "an address that nobody has was paid for good"


main(scenario)
