#!/usr/bin/env python3
"""The link to the ledger stalls for three seconds, in which more than eight blocks become final."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual()
    wrong = []
    for command, call in [(("boss", "payroll", "treasury"), selector("sitting", "Committees")), (("ann", "token", "balance"), selector("pendingOf", "Token"))]:
        link = Stall(net, lambda body: '"0x' + call in body)
        running = net.start(*command, via=link)
        link.wait()
        CONTROL or time.sleep(3)
        link.go.set()
        if running.wait().code:
            wrong.append(" ".join(command[1:]))
    if wrong:
        return f"{' and '.join(wrong)} gave up on a healthy network, with minutes of their time-out left"


main(scenario)
