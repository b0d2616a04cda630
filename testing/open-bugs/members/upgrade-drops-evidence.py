#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from liar import *


def scenario(n):
    n.found(OLD)
    firm = n.firm()
    give_a_bad_worker(n, "o3")
    assert until(lambda: all(json.loads(n.get(k, "/v1/status"))["operators_up"] == 4 for k in n.keys))
    # Without a checkpoint, key nodes ask for votes.
    n.stop("o0")
    n.must(f"payroll fund 5 {firm}")
    reader = threading.Thread(target=n.run, args=[f"payroll treasury {firm}"])
    reader.start()
    n.blocks(20)
    n.start("o0")
    reader.join()
    assert until(lambda: all(exhibits(n, k) for k in n.keys), 10)
    n.blocks(10)
    before = {k: exhibits(n, k) for k in n.keys}
    n.stop("o3")
    n.configure("o3")
    shutil.rmtree(n.dir / "o3/data")
    if CONTROL:
        n.stop(*n.keys)
        n.start(*n.keys)
        assert until(lambda: all(map(n.is_ready, n.keys)))
    else:
        n.upgrade()
    if lost := [k for k in n.keys if before[k] - exhibits(n, k)]:
        return f"{lost} dropped their evidence in the upgrade"


main(scenario)
