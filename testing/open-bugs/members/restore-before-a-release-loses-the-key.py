#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *

RELEASE = os.environ.get("VEILPAY_RELEASE")  # the program of 4cd33282


def scenario(n):
    import net
    net.NEW = RELEASE
    n.found(program=RELEASE, delay=1)
    net.NEW = NEW
    firm = n.firm()
    treasury = n.must(f"payroll treasury {firm}")
    back_up = lambda: n.must(f"ledger backup --from {n.url('ledger')} --to backup")

    def start_all(nodes):
        n.start("ledger")
        assert until(lambda: n.is_ready("ledger"))
        n.start(*nodes)

    n.stop(*n.nodes(), "ledger")
    n.program = NEW
    start_all(n.nodes())
    swaps = [f"{n.addresses[old]}={n.newcomer(new)}" for old, new in [("k0", "k4"), ("k1", "k5")]]
    assert n.works()
    back_up()
    code = lambda: re.search("0x[0-9a-fA-F]{40}", n.must("network deploy-code --key funder.key"))[0]
    release = f"release {code()} --yes"
    n.approve(release)
    assert until(lambda: "already as you ask" in n.approve(release, by=["k0"], quiet=True)[0].text)
    if CONTROL:
        back_up()
    n.change(f"replace {' '.join(swaps)} --yes")
    # By docs/committees.md, those who left may now destroy their keys.
    sitting = ["k2", "k3", "k4", "k5"]
    assert until(lambda: all("kept the proof" in n.log(it, 1000) for it in sitting))
    n.stop(*n.processes, how=signal.SIGKILL)
    for folder in [*n.dir.glob("*/data"), n.dir / "ledger", n.dir / "k0", n.dir / "k1"]:
        shutil.rmtree(folder)

    n.must("ledger restore --from backup --data ledger --block-ms 150")
    start_all(n.operators + sitting + ["g0"])
    opens = lambda: n.run(f"payroll treasury --timeout 15 {firm}").stdout == treasury
    if n.works(15) and opens():
        return None
    # Step 5 of the restore: release the code again.
    n.approve(f"release {code()} --yes", by=sitting)
    if not opens():
        return "all four sitting key nodes run with their proofs, and nothing opens; only two of the three who could release the code are left"


main(scenario)
