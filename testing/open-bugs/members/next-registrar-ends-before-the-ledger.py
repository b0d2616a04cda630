#!/usr/bin/env python3
"""The new registrar starts while the ledger is down. CONTROL=1: it is up."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


def found_with_a_registrar(n):
    write = n.write
    head = f'registrar = "{n.key("first")}"\nregistrar_url = "{n.url("registrar")}"\n'
    n.write = lambda name, text: write(name, head * (name == "committee.toml") + text)
    os.environ["XDG_STATE_HOME"] = str(n.dir / "state")
    n.found()


def name(n, key, by):
    return each(lambda k: n.run(f"quota registrar {key} --key {k}/identity.key"), by)


def start_registrar(n, key):
    n.write("registrar.toml", f'network = "network.toml"\nidentity = "{key}.key"\ndata = "{key}-data"\nlisten = "127.0.0.1:{n.port("registrar")}"\n')
    with open(n.dir / "registrar.log", "a") as log:
        n.processes["registrar"] = subprocess.Popen([n.program, "registrar", "--config", "registrar.toml"], cwd=n.dir, stdout=log, stderr=log)


def scenario(n):
    found_with_a_registrar(n)
    assert all(it.returncode == 0 for it in name(n, n.key("next"), n.keys[:3]))
    n.must("fund --key funder.key --ether 100")
    if not CONTROL:
        n.stop("ledger")
    start_registrar(n, "next")
    if code := until(n.processes["registrar"].poll, 5):
        return f"the true registrar ended with {code}, after which no service manager starts it: {n.log('registrar', 1)}"
    if not CONTROL:
        n.start("ledger")
    assert until(lambda: n.is_ready("registrar"))


main(scenario)
