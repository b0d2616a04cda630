#!/usr/bin/env python3
"""Two nominations are taken back after the backup. CONTROL=1: before it."""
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


def scenario(n):
    found_with_a_registrar(n)
    leaked = n.key("leaked")
    backup = f"ledger backup --from {n.url('ledger')} --to backup"
    assert all(it.returncode == 0 for it in name(n, leaked, n.keys[:2]))
    n.must(backup)
    assert all(it.returncode == 0 for it in name(n, n.addresses["first"], n.keys[:2]))
    if CONTROL:
        n.must(backup)
    n.stop(*n.nodes(), "ledger")
    shutil.rmtree(n.dir / "ledger")
    n.must("ledger restore --from backup --data ledger --block-ms 150")
    n.start("ledger")
    assert until(lambda: n.is_ready("ledger"))
    if n.json(f"quota registrar {leaked} --key k2/identity.key")["registrar"].lower() == leaked.lower():
        return "one key node of four has replaced the registrar, with two nominations that had been taken back"


main(scenario)
