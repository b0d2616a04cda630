#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from disks import *
from liar import *


def scenario(n):
    n.found(operators=5)
    firm = n.firm()
    catch_lying(n, "o4", firm)
    n.configure("o4")
    shutil.rmtree(n.dir / "o4/data")
    n.start("o4")
    n.blocks(10)
    before = exhibits(n, "k0")
    n.stop("k0")
    fault(n, "k0", None if CONTROL else "rio 1 evidence")
    start_on_faulty(n, "k0", "k0/data")
    assert until(lambda: n.processes["k0"].poll() is not None or n.is_ready("k0"))
    assert CONTROL or hits(n, "k0")
    fault(n, "k0")
    if n.processes["k0"].poll() is not None:
        n.start("k0")
        assert until(lambda: n.is_ready("k0"))
    catch_lying(n, "o1", firm)
    n.blocks(10)
    n.stop("k0")
    n.start("k0")
    assert until(lambda: n.is_ready("k0"))
    if before - exhibits(n, "k0"):
        return f"the evidence against o4 is gone for good; the log names its file: {'evidence.json' in n.log('k0', 1000)}"


main(scenario)
