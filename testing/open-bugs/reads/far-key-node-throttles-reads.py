#!/usr/bin/env python3
"""One key node of four is dead, and another is idle but 1.5 s away. Gateways take it for full, so reads queue up at them
although every node has time to spare. CONTROL=1: the same relay, with no delay."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *
import socket
ROUND_TRIP_MS = 0 if CONTROL else int(os.environ.get("ROUND_TRIP_MS", 1500))

def test(net):
    net.up(gateways=3)
    public = int(net.url("key-00").rsplit(":", 1)[1])
    with socket.socket() as free: free.bind(("127.0.0.1", 0)); port = free.getsockname()[1]
    net.kill("key-00"); net.edit("key-00", lambda text: re.sub(r'listen = ".*"', f'listen = "127.0.0.1:{port}"', text))
    net.node("delay.mjs", wait=False, to=port, ms=ROUND_TRIP_MS // 2, **{"from": public}); net.start("key-00")
    net.kill("key-03"); time.sleep(3)
    seen = net.node("flood.mjs", steps=[[20, 150]], endS=20.2, width=16, limbs=4, readers=16)
    wait = max(it.get("median", 20) for it in seen["timeline"])
    print(f"{seen['opened']} of {seen['came']} were served, and the median wait had reached {wait:.1f} s.")
    return seen["wrong"] or wait > ROUND_TRIP_MS / 1000 + 0.5
main(test)
