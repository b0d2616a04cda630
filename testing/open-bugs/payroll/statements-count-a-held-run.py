#!/usr/bin/env python3
"""A held run becomes final just after `statements` has begun."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual()
    file = net.bonuses("pay.csv", (net.ann, 0), (net.bo, 0))
    net.ok("boss", "payroll", "pay", file, "--period", "2027-01", "--yes")
    hold = lambda: net.ok("boss", "payroll", "pay", file, "--period", "2027-02", "--yes", "--hold")
    CONTROL and hold()
    first, summaries = selector("summary"), []

    def is_later_view(body):
        if '"0x' + first in body:
            summaries.append(body)
        return bool(summaries) and '"0x' + first not in body and net.firm.lower() in body.lower()
    link = Stall(net, is_later_view)
    statements = net.start("boss", "payroll", "statements", "--json", via=link)
    link.wait()
    CONTROL or hold()
    link.go.set()
    result = statements.wait()
    need(result.code == 0, result.text)
    if dollars(result.json[0]["gross"]) != 4200 and "due" not in result.text:
        return f"a worker who was paid $4,200 has a statement of ${result.json[0]['gross']}, with no word that half is only held"


main(scenario)
