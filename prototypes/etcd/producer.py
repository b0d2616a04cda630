#!/usr/bin/env python3
"""A prototype of the ledger's replication on etcd, far enough to measure failover and cost.

Run one beside each etcd member. Whichever holds the lease commits a block of random bytes each second,
in a transaction that fails if the lease or the head has moved. All print each new head as they see it.

    etcd --heartbeat-interval 100 --election-timeout 500 --max-request-bytes 33554432 ...
    producer.py http://127.0.0.1:2379 800000
"""

import base64
import json
import os
import sys
import threading
import time
import urllib.request

URL, BLOCK_BYTES = sys.argv[1], int(sys.argv[2])
# The shortest lease that etcd grants at this election time-out.
LEASE_S = 1
BLOCKS_KEPT = 32


def call(path, **body):
    request = urllib.request.Request(f"{URL}/v3/{path}", json.dumps(body).encode())
    with urllib.request.urlopen(request, timeout=1) as reply:
        return json.loads(reply.readline())


def b64(value):
    return base64.b64encode(value if isinstance(value, bytes) else str(value).encode()).decode()


def say(**fields):
    os.write(1, (json.dumps({"at_s": time.time(), **fields}) + "\n").encode())


def head(**options):
    """The newest block's number, and the revision that wrote it."""
    found = call("kv/range", key=b64("head"), **options).get("kvs")
    return (int(base64.b64decode(found[0]["value"])), found[0]["mod_revision"]) if found else (0, 0)


def put(key, value, **options):
    return {"request_put": {"key": b64(key), "value": b64(value), **options}}


def campaign():
    if call("kv/range", key=b64("leader")).get("kvs"):
        return None
    lease = call("lease/grant", TTL=LEASE_S)["ID"]
    vacant = {"key": b64("leader"), "target": "CREATE", "create_revision": 0}
    won = call("kv/txn", compare=[vacant], success=[put("leader", lease, lease=lease)]).get("succeeded")
    return lease if won else None


def lead(lease):
    due = time.time()
    while call("lease/keepalive", ID=lease)["result"].get("TTL"):
        if time.time() >= due:
            number, revision = head()
            unchanged = [
                {"key": b64("leader"), "target": "VALUE", "value": b64(lease)},
                {"key": b64("head"), "target": "MOD", "mod_revision": revision},
            ]
            writes = [put(f"block/{(number + 1) % BLOCKS_KEPT}", os.urandom(BLOCK_BYTES)), put("head", number + 1)]
            started = time.time()
            if not call("kv/txn", compare=unchanged, success=writes).get("succeeded"):
                return
            say(commit_ms=(time.time() - started) * 1000)
            if number % BLOCKS_KEPT == BLOCKS_KEPT - 1:
                call("kv/compaction", revision=revision)
            due += 1
        time.sleep(max(0, min(0.2, due - time.time())))


def watch():
    last = None
    while True:
        try:
            number, _ = head(serializable=True)
            if number != last:
                say(head=number)
            last = number
        except OSError:
            pass
        time.sleep(0.05)


threading.Thread(target=watch, daemon=True).start()
while True:
    try:
        if held := campaign():
            lead(held)
    except (OSError, KeyError):
        pass
    time.sleep(0.05)
