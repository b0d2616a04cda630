#!/usr/bin/env python3
"""With `Prior year` merged over Rating and Bonus, that bonus is paid without a question."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from clerk import *

PLAIN = f"name,address,bonus\nAnn Oak,{ANN},100.00\nBob Elm,{BOB},200.00\nCy Fir,{CY},400.00\n"
ROWS = [["Employee", None, "Prior year", None], ["name", "address", "rating", "bonus"], ["Ann Oak", ANN, "A", 100], ["Bob Elm", BOB, "B", 200],
        ["Cy Fir", CY, "A", 400]]
CASES = [("workbook", workbook(ROWS, after=merged("A1:B1", "C1:D1"))), ("its CSV", "".join(",".join(str(it or "") for it in row) + "\n" for row in ROWS))]

main(lambda net: each(lambda label, file: pays_as_seen(net, label, *((PLAIN, {BOB: 200}) if CONTROL else (file, None))), CASES))
