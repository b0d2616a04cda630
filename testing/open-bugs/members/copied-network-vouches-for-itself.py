#!/usr/bin/env python3
"""An old copy of a whole `up` folder starts at another path. CONTROL=1: at the same path."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def scenario(n):
    os.environ["XDG_STATE_HOME"] = str(n.dir / "state")
    (n.dir / "pages").mkdir()
    n.write("pages/index.html", "")
    up = "up --operators 1 --key-nodes 1 --gateways 1 --pad-scale 0 --block-ms 150 --pages pages --dir"
    ann, bob = map(n.key, ["ann", "bob"])
    pay = lambda to, net: n.must(f"fund {to} --ether 5 --key {net}/funder.key --network {net}/network.toml")
    try:
        n.must(f"{up} live")
        time.sleep(3)
        n.must("down --dir live")
        shutil.copytree(n.dir / "live", n.dir / "copy")
        n.must(f"{up} live")
        pay(ann, "live")
        n.must("down --dir live")
        old = "live" if CONTROL else "copy"
        if CONTROL:
            shutil.rmtree(n.dir / "live")
            (n.dir / "copy").rename(n.dir / "live")
        if n.run(f"{up} {old}").returncode:
            return None
        pay(bob, old)
        n.ports["ledger"] = int(re.search(r'ledger = "[^"]*:(\d+)', (n.dir / old / "network.toml").read_text())[1])
        return f"the old copy confirms payments, and Ann has {int(n.rpc('eth_getBalance', ann, 'finalized'), 16)} of her 5 ether"
    finally:
        for net in "live", "copy":
            n.run(f"down --dir {net}", quiet=True)


main(scenario)
