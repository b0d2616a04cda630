#!/usr/bin/env python3
"""A pay becomes final while a worker prepares an advance that fits both before and after it."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual(limit="500")
    net.gas(net.ann)
    net.ok("ann", "advance", 10, "--reference", "first")
    digits = selector("requestAdvance")
    link = Stall(net, lambda body: '"0x' + digits in body)
    advance = net.start("ann", "advance", 100, "--reference", "second", via=link)
    link.wait()
    if not CONTROL:
        net.ok("boss", "payroll", "pay", net.bonuses("pay.csv", (net.ann, 0), (net.bo, 0)), "--period", "2027-01", "--yes")
    link.go.set()
    if advance.wait().code == 4:
        net.ok("ann", "advance", 100, "--reference", "second")
        return "exit 4 for an advance that was within the limit all along, and that the same command then drew"


main(scenario)
