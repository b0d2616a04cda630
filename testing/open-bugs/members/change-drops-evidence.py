#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from liar import *


def scenario(n):
    n.found(operators=5)
    firm = n.firm()
    catch_lying(n, "o4", firm)
    n.blocks(10)
    before = {k: exhibits(n, k) for k in n.keys}
    liars = lambda: [json.loads(n.get(k, "/v1/status"))["liars"] for k in n.keys]
    say("exhibits:", [len(it) for it in before.values()], "liars:", liars())
    # An honest operator leaves, and the liar stays. In the control, key nodes start again for a refresh instead.
    n.change("refresh" if CONTROL else f"remove {n.addresses['o0']}")
    assert until(lambda: all(map(n.is_ready, n.keys))) and n.sits("o4")
    say("exhibits:", [len(exhibits(n, k)) for k in n.keys], "liars:", liars())
    if lost := [k for k in n.keys if before[k] - exhibits(n, k)]:
        n.operators.remove("o0")
        n.configure("o4")
        shutil.rmtree(n.dir / "o4/data")
        n.start("o4")
        catch_lying(n, "o1", firm)
        kept = lambda k: "".join(it.read_text(errors="replace") for it in (n.dir / k / "data").rglob("*") if it.is_file())
        erased = [k for k in lost if not all(it in kept(k) for it in before[k])]
        return f"{lost} dropped their evidence against an operator who still sits, and the next exhibit erased it from the disks of {erased}"


main(scenario)
