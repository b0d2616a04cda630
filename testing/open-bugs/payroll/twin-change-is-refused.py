#!/usr/bin/env python3
"""Two runs of one command overlap, as when a script repeats one that seems to hang."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual("--books-only")
    cy, = net.keys("cy")
    net.ok("boss", "payroll", "pay", net.bonuses("pay.csv", (net.ann, 0), (net.bo, 0)), "--period", "2027-01", "--yes", "--hold")
    net.write("new.csv", "name,address,salary", f"Cy,{cy},4000")
    digits, refused = selector("execute"), []
    for words in [["reverse", net.ann, "--period", "2027-01", "--note", "Wrong"], ["hire", "new.csv", "--yes"], ["dismiss", net.bo]]:
        link = Stall(net, lambda body: digits in body)
        slow = net.start("boss", "payroll", *words, via=link)
        link.wait()
        CONTROL or net.ok("boss", "payroll", *words)
        link.go.set()
        if slow.wait().code == 4:
            refused.append(words[0])
    if refused:
        return f"{', '.join(refused)}: exit 4, although that very change is final"


main(scenario)
