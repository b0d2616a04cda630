#!/usr/bin/env python3
"""Two of four key nodes try a restored backup, and go back to the live ledger. CONTROL=1: one does."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def scenario(n):
    os.environ["XDG_STATE_HOME"] = str(n.dir / "state")
    n.found()
    n.must(f"ledger backup --from {n.url('ledger')} --to backup")
    n.must("ledger restore --from backup --data trial --block-ms 150")
    line = f"ledger --data trial --listen 127.0.0.1:{n.port('trial')} --chain-id 31415 --block-ms 150 --fund {n.addresses['funder']}"
    n.processes["trial"] = subprocess.Popen([n.program, *line.split()], cwd=n.dir, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    assert until(lambda: n.is_ready("trial"))
    testers = n.keys[:1 if CONTROL else 2]
    n.stop(*testers)
    for name in testers:
        shutil.rmtree(n.dir / name / "data")
        n.configure(name, ledger=n.url("trial"))
    n.start(*testers)
    assert until(lambda: all(map(n.is_ready, testers))), n.log("k0")
    n.must(f"fund {n.key('ann')} --key funder.key --ether 5")
    n.blocks(20)
    n.stop(*testers, "trial")

    for name in testers:
        n.configure(name)
    n.start(*testers)
    code = until(n.processes["ledger"].poll, 15)
    say("key nodes:", [n.processes[it].poll() for it in testers], n.log("k0", 1))
    if not code:
        return None
    said = n.log("ledger", 1)
    n.stop(*testers)
    n.start("ledger")
    return f"the live ledger, which never stopped, ended with {code}, and its next start with {until(n.processes['ledger'].poll, 10)}: {said}"


main(scenario)
