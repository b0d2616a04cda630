#!/usr/bin/env python3
"""Key nodes name the network file's registrar as the present one. CONTROL=1: they name its key."""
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
    in_the_file = re.search(r'registrar = "(\w+)"', (n.dir / "network.toml").read_text())[1]
    name(n, n.addresses["first"] if CONTROL else in_the_file, n.keys[:3])
    if refused := [it.text for it in name(n, n.key("next"), n.keys[:3]) if it.returncode]:
        return f"nobody holds the registrar's key, and now: {refused[0]}"


main(scenario)
