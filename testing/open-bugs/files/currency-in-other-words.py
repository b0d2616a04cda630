#!/usr/bin/env python3
"""Bonuses beside COP under `Local Currency`, or `EUR - Euro` under `Paid in`, are paid as dollars without a question."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from clerk import *

CASES = [("Local Currency", "USD", "COP"), ("Paid in", "USD - US Dollar", "EUR - Euro")]


def column(header, usual, bobs):
    return f"address,bonus,{header}\n{ANN},100.00,{usual}\n{BOB},200.00,{usual if CONTROL else bobs}\n{CY},400.00,{usual}\n"


main(lambda net: each(lambda *case: pays_as_seen(net, f"{case[2]} under {case[0]}", column(*case), {BOB: 200} if CONTROL else None), CASES))
