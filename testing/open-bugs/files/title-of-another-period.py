#!/usr/bin/env python3
"""A file titled `Approved bonuses December 2026`, or with December's days beside a pay date in January, is paid for January without a question."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from clerk import *

PLAIN = f"name,address,bonus\nAnn Oak,{ANN},100.00\nBob Elm,{BOB},200.00\nCy Fir,{CY},400.00\n"
CASES = [(title, f"{title}\n\n{PLAIN}") for title in ("Approved bonuses December 2026", "Period: 12/01/2026 - 12/31/2026,,Pay date: 01/05/2027")]

main(lambda net: each(lambda label, file: pays_as_seen(net, label, *((PLAIN, {BOB: 200}) if CONTROL else (file, None))), CASES))
