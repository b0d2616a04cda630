#!/usr/bin/env python3
"""Key nodes get each reply of the ledger 400 ms late, with blocks of 150 ms. CONTROL=1: 50 ms late."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from net import *


import queue, threading


def spawn(work, *args):
    def run():
        try:
            work(*args)
        except OSError:
            pass
    threading.Thread(target=run, daemon=True).start()


def pipe(source, sink, delay):
    held = queue.Queue()

    def write():
        while (it := held.get())[1]:
            time.sleep(max(0, it[0] - time.time()))
            sink.sendall(it[1])
        sink.shutdown(socket.SHUT_RDWR)
    spawn(write)
    try:
        while data := source.recv(65536):
            held.put((time.time() + delay, data))
    finally:
        held.put((0, b""))


def proxy(server, port, delay):
    while True:
        node, ledger = server.accept()[0], socket.create_connection(("127.0.0.1", port))
        spawn(pipe, node, ledger, 0)
        spawn(pipe, ledger, node, delay)


def scenario(n):
    os.environ["XDG_STATE_HOME"] = str(n.dir / "state")
    n.found()
    firm = n.firm()
    delay = 0.05 if CONTROL else float(os.environ.get("DELAY_S", 0.4))
    spawn(proxy, socket.create_server(("127.0.0.1", n.port("slow"))), n.port("ledger"), delay)
    n.stop(*n.keys)
    for name in n.keys:
        n.configure(name, ledger=n.url("slow"))
    n.start(*n.keys)
    assert until(lambda: all(map(n.is_ready, n.keys)))
    if n.run(f"payroll treasury {firm}", seconds=30).returncode:
        return f"no answer in 30 s, and `status` exits {n.run('status', quiet=True).returncode}: {n.get('k1', '/v1/status')}"


main(scenario)
