"""Callers with no key who drip, flood, idle and never read. They are a process of their own, on an address of their own."""

import asyncio
import itertools
import json
import os
import subprocess
import sys
from pathlib import Path

ADDRESS = "127.0.0.9"
# Far below what docs/capacity.md allows callers to add, and far above what any node needs here.
MOST_BYTES = 2 << 30
UPGRADE = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
POSTS = {"ledger": "/", "gateway": "/v1/decrypt", "operator": "/v1/votes", "keynode": "/v1/shares"}
STREAMS = {"ledger": "/", "operator": "/v1/results/awaited"}


def head(method, path, more=""):
    return f"{method} {path} HTTP/1.1\r\nhost: node\r\ncontent-type: application/json\r\n{more}\r\n".encode()


def word():
    return "0x" + os.urandom(32).hex()


def costly_call(role):
    if role == "ledger":
        body = [{"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [{"fromBlock": "0x0"}]}]
    elif role == "gateway" and os.urandom(1)[0] % 2:
        return head("GET", f"/v1/handles/{word()}")
    elif role == "gateway":
        request = {"reader": word()[:42], "handles": [word()], "public_key": word(), "expiry": 2**40, "grants": []}
        signed = {"request": {**request, "via": "ledger", "fold": "none"}, "signature": word() + "00" + word()[4:] + "1b"}
        body = {"ask": {"ledger": signed}}
    else:
        return head("GET", "/metrics")
    body = json.dumps(body).encode()
    return head("POST", POSTS[role], f"content-length: {len(body)}\r\n") + body


def land():
    """Tells the test that a node has taken part of what was meant for it."""
    os.write(1, b".")


async def idle(role, reader, writer):
    land()
    await reader.read()


async def drip(role, reader, writer):
    writer.write(head("POST", POSTS[role], "content-length: 1000000\r\n"))
    for count in itertools.count():
        writer.write(b" ")
        await writer.drain()
        if count == 10:
            land()
        await asyncio.sleep(0.02)


async def flood(role, reader, writer):
    for count in itertools.count():
        writer.write(costly_call(role))
        if not (reply := await reader.read(1 << 24)):
            return
        if count == 0 and reply.startswith(b"HTTP/1.1 200"):
            land()
        await asyncio.sleep(0.5 if role == "ledger" else 0.01)


async def never_read(role, reader, writer):
    writer.transport.pause_reading()
    land()
    while True:
        writer.write(costly_call(role))
        await writer.drain()
        await asyncio.sleep(0.05)


async def unread_pings(role, reader, writer):
    writer.write(head("GET", STREAMS[role], UPGRADE))
    if b" 101 " in await reader.readuntil(b"\r\n\r\n"):
        writer.transport.pause_reading()
        land()
        while True:
            writer.write((b"\x89\xfd" + bytes(4 + 125)) * 500)
            await writer.drain()
            await asyncio.sleep(0.01)


CONNECTIONS = {idle: 300, drip: 30, flood: 16, never_read: 16, unread_pings: 4}


async def pester(way, role, url):
    host, port = url.removeprefix("http://").split(":")
    while True:
        try:
            reader, writer = await asyncio.open_connection(host, port, local_addr=(ADDRESS, 0))
            try:
                await way(role, reader, writer)
            finally:
                writer.transport.abort()
        except (OSError, asyncio.IncompleteReadError):
            pass
        await asyncio.sleep(1)


async def main(name, seconds, role, *urls):
    way = next(it for it in CONNECTIONS if it.__name__ == name)
    callers = [asyncio.create_task(pester(way, role, url)) for url in urls for _ in range(CONNECTIONS[way])]
    crashed, _ = await asyncio.wait(callers, timeout=float(seconds))
    for caller in crashed:
        caller.result()
    os._exit(0)


def resident_bytes(process):
    try:
        return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except (OSError, AttributeError):
        return 0


def let_loose(hazards):
    dice, peaks = hazards.dice("strangers"), hazards.record["peak_bytes"]
    while not hazards.calm.wait(dice.uniform(0, 2)):
        way, role, start = dice.choice(list(CONNECTIONS)).__name__, dice.choice([*POSTS, "ledger", "gateway"]), hazards.now()
        if way == "unread_pings" and role not in STREAMS:
            role = "operator"
        nodes = dice.sample(hazards.network.of(role), 3)
        command = [sys.executable, __file__, way, str(dice.uniform(4, 12)), role, *(node.url for node in nodes)]
        crowd = subprocess.Popen(command, stdout=subprocess.PIPE)
        while crowd.poll() is None and not hazards.calm.wait(0.2):
            for node in nodes:
                process = node.process
                peaks[role] = max(peaks.get(role, 0), size := resident_bytes(process))
                if size > MOST_BYTES:
                    hazards.record["mishaps"].append(f"{node.name} held {size >> 20} MiB under {way}, and was killed")
                    process.kill()
        crowd.kill()
        if crowd.wait() > 0:
            raise RuntimeError(f"the strangers who {way} failed")
        hazards.note(way, [node.name for node in nodes], start, landed=len(crowd.stdout.read()))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
