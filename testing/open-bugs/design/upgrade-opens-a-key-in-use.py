#!/usr/bin/env python3
"""Under 0.2.0 (VEILPAY_RELEASE) a helper takes a worker over, whose key then saves and spends. The code is released, and the helper calls that key lost. CONTROL=1: she spends after the release."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from keys import *

import rig
rig.BIN = os.environ.get("VEILPAY_RELEASE") or sys.exit(2)


def story(r):
    boss, ann, helper, landlord = r.keys("boss", "ann", "helper", "landlord")
    r.create()
    r.must("payroll", "hire", r.write("staff.csv", "address,salary", f"{ann},4000"), key="boss")
    r.must("recovery", "set", helper, key="ann")
    r.must("recovery", "use", ann, key="helper")

    def save():
        r.must("token", "deposit", 9000, "--reference", "savings", key="ann")
        r.must("token", "send", 1000, "--to", landlord, "--reference", "rent", key="ann")

    def release():
        r.must("down")
        rig.BIN = BIN
        r.must("up", *PAGES)

    for step in [release, save] if CONTROL else [save, release]:
        step()
    r.run("recovery", "use", ann, "--keys-are-lost", key="helper")
    taken = r.tokens("helper")
    return taken and f"the helper took ${taken} from a key that had spent since the takeover"


play(story, block_ms=100, more=PAGES)
