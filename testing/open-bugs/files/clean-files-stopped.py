#!/usr/bin/env python3
"""Clean files are refused or need a yes: a zero shown as `--`, amounts shown as `US $1,250.00`, a format with a condition, a `Day` shift, a role `Annual Fund Officer`, a row `Fiscal year,,2027` or a title with `v2.10` in it."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from clerk import *

PLAIN = f"name,address,bonus\nAnn Oak,{ANN},100.00\nBob Elm,{BOB},200.00\nCy Fir,{CY},400.00\n"
hire = lambda header, cell: f"name,address,salary,{header}\nDee Ash,{DEE},4000.00,{cell}\n"
FORMATS = ['#,##0.00;(#,##0.00);"--"', '"US $"#,##0.00', '#,##0.00 "$US"', '[=0]"-";#,##0.00', r'[>=10000000]##\,##\,##\,##0;[>=100000]##\,##\,##0;##,##0']
CASES = [(it, "pay", workbook(bonuses((1250, it), (0, it), (20, it)))) for it in FORMATS]
CASES += [(it, "pay", f"{it}\n\n{PLAIN}") for it in ("Fiscal year,,2027", "Payroll export v2.10")]
CASES += [(" ".join(it), "hire", hire(*it)) for it in (("Shift", "Day"), ("Role", "Annual Fund Officer"))]


def script(net):
    firm = Firm(net)

    def check(label, command, file):
        file = file if not CONTROL else PLAIN if command == "pay" else hire("Shift", "Night")
        done = firm.send(command, file, "--dry-run", *(("--period", "2027-01") if command == "pay" else ()))
        return judge(label, done.code != 0 or "Check" in done.text, done.text * (done.code != 0))

    return each(check, CASES)


main(script)
