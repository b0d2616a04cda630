#!/usr/bin/env python3
"""Commands with --timeout 3 meet a frozen registrar, and then a frozen ledger."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def scenario(net):
    net.usual("--books-only")
    new, = net.keys("new")
    net.gas(new)
    with open(os.path.join(net.dir, "net", "up.pid")) as file:
        listed = subprocess.check_output(["ps", "-o", "pid=,args=", "--ppid", file.read().strip()], text=True)
    pids = {words[2]: int(words[0]) for words in map(str.split, listed.splitlines())}
    late = []
    for role, commands in [("registrar", [("new", "payroll", "create", "--name", "New", *RATES), (None, "quota", "request", new)]),
                           ("ledger", [("boss", "payroll", "treasury"), ("ann", "token", "balance")])]:
        CONTROL or os.kill(pids[role], signal.SIGSTOP)
        try:
            running, end = [net.start(*it, "--timeout", 3) for it in commands], time.time() + (30 if role == "registrar" else 12)
            while time.time() < end and any(it.process.poll() is None for it in running):
                time.sleep(0.2)
            late += [f"{' '.join(words[1:3])} ({role})" for words, it in zip(commands, running) if it.process.poll() is None]
            [it.kill() for it in running]
        finally:
            os.kill(pids[role], signal.SIGCONT)
    if late:
        return f"still waiting after four to ten times the time-out: {', '.join(late)}"


main(scenario)
