#!/usr/bin/env python3
"""Key nodes are upgraded before the ledger, whose machine then restarts with a fast clock. CONTROL=1: the ledger is upgraded first."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


FAST_CLOCK = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += 86400;
    return failed;
}"""


def scenario(n):
    os.environ["XDG_STATE_HOME"] = str(n.dir / "state")
    n.write("fast.c", FAST_CLOCK)
    subprocess.run("cc -shared -fPIC fast.c -o fast.so".split(), cwd=n.dir, check=True)
    n.found(program=OLD)
    n.program = NEW
    for names in [["ledger"], n.nodes()] if CONTROL else [n.nodes(), ["ledger"]]:
        n.stop(*names)
        n.start(*names)
        assert until(lambda: all(map(n.is_ready, names)))
    n.blocks(30)

    # The note of the clock does not outlast a restart of the machine.
    n.stop("ledger")
    (n.dir / "ledger/clock").unlink()
    os.environ["LD_PRELOAD"] = str(n.dir / "fast.so")
    n.start("ledger")
    assert until(lambda: n.is_ready("ledger"))
    n.blocks(10)
    ahead = int(n.rpc("eth_getBlockByNumber", "finalized", False)["timestamp"], 16) - time.time()
    return ahead > 60 and f"final blocks are {ahead:.0f} s ahead, although all key nodes run"


main(scenario)
