#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def scenario(n):
    n.found()
    n.firm()
    n.blocks(30)
    n.stop("o0")
    values, disk = n.dir / "o0/data/values", n.dir / "large-disk"
    values.rename(disk)
    values.symlink_to(disk)
    if not CONTROL:  # One start comes before that disk is mounted.
        disk.rename(n.dir / "unmounted")
        disk.mkdir()
    n.start("o0")
    assert until(lambda: n.processes["o0"].poll() is not None or n.is_ready("o0"))
    if not values.is_symlink():
        return "the link to the large disk is gone, and all history is being copied to the small one:\n" + n.log("o0", 12)


main(scenario)
