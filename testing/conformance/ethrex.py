"""Runs ethrex, and stands in for its consensus client: a block each second, final after six more."""

import base64
import hashlib
import hmac
import json
import os
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

BUILT = Path(__file__).resolve().parents[2] / "target/conformance"
CHAIN_ID = 424242
FINALITY_DEPTH = 6
ZERO = "0x" + "00" * 32
# Those of EIPs 4788, 2935, 7002 and 7251 must exist. Here they just stop.
SYSTEM_CONTRACTS = [
    "0x000F3df6D732807Ef1319fB7B8bB8522d0Beac02",
    "0x0000F90827F1C53a10cb7A02335B175320002935",
    "0x00000961Ef480Eb55e80D19ad83579A64c007002",
    "0x0000BBdDc7CE488642fb579F8B00f3a590007251",
]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def call(url: str, method: str, *params: Any, headers: dict[str, str] | None = None) -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    request = urllib.request.Request(url, body, {"content-type": "application/json", **(headers or {})})
    reply = json.load(HTTP.open(request, timeout=120))
    if "error" in reply:
        raise RuntimeError(f"{method}: {reply['error']}")
    return reply["result"]


def eventually(what: str, attempt: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + 180
    while time.monotonic() < deadline:
        try:
            if found := attempt():
                return found
        except OSError:
            pass
        time.sleep(0.02)
    raise TimeoutError(f"gave up waiting for {what}")


def genesis(gas_limit: int, base_fee_wei: int, is_osaka: bool, funder: str) -> dict[str, Any]:
    by_block = "homestead eip150 eip155 eip158 byzantium constantinople petersburg istanbul berlin london mergeNetsplit"
    config: dict[str, Any] = {f"{fork}Block": 0 for fork in by_block.split()}
    config |= {f"{fork}Time": 0 for fork in ["shanghai", "cancun", "prague", *["osaka"] * is_osaka]}
    config |= {"chainId": CHAIN_ID, "terminalTotalDifficulty": 0, "depositContractAddress": "0x" + "42" * 20}
    alloc = {address: {"balance": "0x0", "code": "0x00"} for address in SYSTEM_CONTRACTS}
    alloc[funder] = {"balance": hex(10**27)}
    zeros = {"difficulty": "0x0", "nonce": "0x0", "timestamp": "0x0", "extraData": "0x", "coinbase": ZERO[:42]}
    gas = {"gasLimit": hex(gas_limit), "baseFeePerGas": hex(base_fee_wei)}
    return {"config": config, "alloc": alloc, "mixHash": ZERO, **gas, **zeros}


class Ethrex:
    def __init__(self, folder: Path, gas_limit: int, funder: str, base_fee_wei: int = 10**9, is_osaka: bool = True) -> None:
        self.is_osaka = is_osaka
        folder.mkdir()
        ports = [free_port(), free_port()]
        self.url, self.engine_url = (f"http://127.0.0.1:{port}" for port in ports)
        self.blocks_to_replace = 0
        self.replaced_transactions = 0
        self.stopping = threading.Event()
        (folder / "genesis.json").write_text(json.dumps(genesis(gas_limit, base_fee_wei, is_osaka, funder)))
        libraries = BUILT / "rocksdb/lib"
        # That RocksDB is built for jemalloc, and crashes under load without it.
        env = {**os.environ, "LD_LIBRARY_PATH": str(libraries), "LD_PRELOAD": str(libraries / "libjemalloc.so.2")}
        command = [str(it) for it in [BUILT / "release/ethrex-node", "genesis.json", *ports, gas_limit]]
        with open(folder / "ethrex.log", "w") as log:
            self.process = subprocess.Popen(command, cwd=folder, env=env, stdout=log, stderr=log)
        self.proposer = threading.Thread(target=self.seal_each_second)
        # Each one's hash, and how many transactions it has.
        self.blocks: list[tuple[str, int]] = []
        self.finalized = 0

    def close(self) -> None:
        self.stopping.set()
        if self.proposer.is_alive():
            self.proposer.join()
        self.process.kill()
        self.process.wait()

    def wait_until_ready(self) -> None:
        first = eventually("ethrex", lambda: call(self.url, "eth_getBlockByNumber", "0x0", False))
        self.blocks = [(first["hash"], 0)]
        eventually("its engine", self.choose_head)

    def engine(self, method: str, *params: Any) -> Any:
        def encoded(data: bytes) -> bytes:
            return base64.urlsafe_b64encode(data).rstrip(b"=")

        claims = encoded(b'{"alg":"HS256","typ":"JWT"}') + b"." + encoded(b'{"iat":%d}' % time.time())
        token = claims + b"." + encoded(hmac.new(b"\1" * 32, claims, hashlib.sha256).digest())
        return call(self.engine_url, f"engine_{method}", *params, headers={"authorization": f"Bearer {token.decode()}"})

    def choose_head(self, attributes: dict[str, Any] | None = None) -> Any:
        head, final = self.blocks[-1][0], self.blocks[self.finalized][0]
        choice = {"headBlockHash": head, "safeBlockHash": final, "finalizedBlockHash": final}
        return self.engine("forkchoiceUpdatedV3", choice, attributes)

    def seal(self, timestamp: int) -> None:
        """Adds a block, with what the pool holds."""
        fixed = {"prevRandao": ZERO, "withdrawals": [], "parentBeaconBlockRoot": ZERO}
        job = self.choose_head({"timestamp": hex(timestamp), "suggestedFeeRecipient": "0x" + "fe" * 20, **fixed})
        time.sleep(0.05)
        built = self.engine("getPayloadV5" if self.is_osaka else "getPayloadV4", job["payloadId"])
        payload = built["executionPayload"]
        verdict = self.engine("newPayloadV4", payload, [], ZERO, built["executionRequests"])
        assert verdict["status"] == "VALID", verdict
        self.blocks.append((payload["blockHash"], len(payload["transactions"])))
        self.finalized = max(self.finalized, len(self.blocks) - 1 - FINALITY_DEPTH)
        self.choose_head()

    def seal_each_second(self) -> None:
        timestamp = 0
        while not self.stopping.is_set():
            while self.blocks_to_replace:
                self.replaced_transactions += self.blocks.pop()[1]
                self.blocks_to_replace -= 1
            timestamp = max(timestamp + 1, int(time.time()))
            time.sleep(max(0, timestamp - time.time()))
            self.seal(timestamp)
