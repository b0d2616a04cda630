"""Proxies whose replica is gone, gateways that lie, and replicas that are cut off from the others and so grow stale."""

import asyncio
import json
import re
import threading

from links import Link

DENIAL = json.dumps({"error": "denied", "message": "the ledger does not allow this"}).encode()
EXPIRY = json.dumps({"error": "expired", "message": "the request has expired"}).encode()
REPLIES = {"bad gateway": (502, b"<h1>Bad Gateway</h1>"), "false denial": (403, DENIAL), "false expiry": (410, EXPIRY)}
# Longer than a signature, so a ciphertext or a sealed share.
LONG_HEX = re.compile(rb'(?<="0x[0-9a-f]{140})[0-9a-f]')
# In a binary reply: the last byte of a sealed share, which a signature and a path follow, and a byte of the first ciphertext.
SHARE_END = re.compile(rb".(?=\x41.{64}[\x1b\x1c][\x00\x20\x40\x60\x80\xa0\xc0\xe0])", re.DOTALL)
CIPHERTEXT = re.compile(rb"\x20.{32}[\x02-\x04](?:\x00|\x01[\x80-\xff]*.)\x01[\x01-\x20][\x80\xc0][\x01-\x04].{70}", re.DOTALL)
DATA, HEADERS, SETTINGS, END_STREAM, END_HEADERS = 0, 1, 4, 1, 4


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


class Front(Link):
    def __init__(self, node, loop):
        self.lie, self.told = None, 0
        super().__init__(node, loop)

    def pass_on(self, reply):
        if self.lie == "false shares":
            reply, count = LONG_HEX.subn(lambda it: b"1" if it[0] == b"0" else b"0", reply)
            self.told += count
            for pattern in (SHARE_END, CIPHERTEXT):
                reply, count = pattern.subn(lambda it: it[0][:-1] + bytes([it[0][-1] ^ 1]), reply)
                self.told += count
        return reply

    async def relay(self, from_caller, to_caller):
        if self.lie not in REPLIES:
            return await super().relay(from_caller, to_caller)
        try:
            await self.answer(from_caller, to_caller, *REPLIES[self.lie])
        except (OSError, asyncio.IncompleteReadError):
            pass
        to_caller.close()

    async def answer(self, from_caller, to_caller, status, body):
        """Gives every request the same reply, in HTTP/1 or HTTP/2."""
        if not (await from_caller.readexactly(24)).startswith(b"PRI"):
            await from_caller.read(1 << 16)
            self.told += 1
            return to_caller.write(b"HTTP/1.1 %d No\r\ncontent-length: %d\r\nconnection: close\r\n\r\n%s" % (status, len(body), body))
        to_caller.write(frame(SETTINGS, 0, 0))
        while (head := await from_caller.readexactly(9)) and self.lie in REPLIES:
            kind, flags, stream = head[3], head[4], int.from_bytes(head[5:])
            await from_caller.readexactly(int.from_bytes(head[:3]))
            if kind == SETTINGS and not flags:
                to_caller.write(frame(SETTINGS, 1, 0))
            elif kind == HEADERS:
                self.told += 1
                # Literal values for the static table's `:status` and `content-type`.
                headers = b"\x08\x03%d\x0f\x10\x10application/json" % status
                to_caller.write(frame(HEADERS, END_HEADERS, stream, headers) + frame(DATA, END_STREAM, stream, body))


def mislead(hazards, links):
    dice = hazards.dice("fronts")
    while not hazards.calm.wait(dice.uniform(1, 8)):
        lie, start = dice.choice([*REPLIES, "bad gateway", "false shares", "false shares"]), hazards.now()
        role = "ledger" if lie == "bad gateway" else "gateway"
        struck = dice.sample([link for link in links if role in link.name], dice.choice([1, 2, 2, 3]))
        for link in struck:
            link.lie, link.told = lie, 0
        hazards.calm.wait(dice.uniform(1, 6))
        for link in struck:
            link.lie = None
        hazards.note(lie, [link.name for link in struck], start, landed=sum(link.told for link in struck))


def put_between(replicas):
    """Has each replica call each other one through a link of its own. Gives each link with its two ends."""
    loop, links = asyncio.new_event_loop(), []
    threading.Thread(target=loop.run_forever, daemon=True).start()
    for caller in replicas:
        at = caller.command.index("--replicas") + 1
        for other in replicas:
            if other is not caller:
                links.append((Link(other, loop), caller, other))
                caller.command[at] = caller.command[at].replace(other.url, links[-1][0].url)
    return links


def cut_off_replicas(hazards, witness):
    """Clients and nodes still reach the replica. Sometimes its own calls still get out, too."""
    dice = hazards.dice("cuts")
    while not hazards.calm.wait(dice.uniform(10, 30)):
        node, leader, start = dice.choice(witness.replicas), witness.leader(), hazards.now()
        node, kind = leader if leader and dice.random() < 0.3 else node, dice.choice(["cut off", "cut off", "shut port"])
        struck = [link for link, caller, other in hazards.between_replicas if node is other or (node is caller and kind == "cut off")]
        for link in struck:
            link.mode, link.held = "hold", 0
        hazards.calm.wait(dice.uniform(2, 10))
        for link in struck:
            link.mode = None
        hazards.note(kind, [node.name], start, landed=sum(link.held for link in struck))
