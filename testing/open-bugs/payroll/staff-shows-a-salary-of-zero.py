#!/usr/bin/env python3
"""A dismissal becomes final while `payroll staff` opens the names."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual("--books-only", limit="500")
    dismiss = lambda: net.ok("boss", "payroll", "dismiss", net.ann)
    CONTROL and dismiss()
    digits = selector("accountsOf")
    link = Stall(net, lambda body: '"0x' + digits in body)
    staff = net.start("boss", "payroll", "staff", "--json", via=link)
    link.wait()
    CONTROL or dismiss()
    link.go.set()
    result = staff.wait()
    need(result.code == 0, result.text)
    ann = next(it for it in result.json if it["address"] == net.ann)
    if (ann["status"], ann["salary"], ann["limit"]) not in [("employed", "4200.00", "500.00"), ("dismissed", None, None)]:
        return f"this line was never true: {ann}"


main(scenario)
