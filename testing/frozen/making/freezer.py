"""Running a released program on a network of its own, and packing what it stored."""

import json
import os
import struct
import subprocess
import sys
import tarfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
# 1 March 2025. Every program's clock is set back to it, so that each later opening is after a long pause.
FROZEN_AT = 1_740_787_200


@dataclass
class Site:
    """A folder with a running network and every party's key."""

    folder: Path
    env: dict[str, str]
    addresses: dict[str, str] = field(default_factory=dict)
    reads: list[dict[str, object]] = field(default_factory=list)

    def run(self, *command: str) -> str:
        return subprocess.run(command, cwd=self.folder, env=self.env, check=True, text=True, stdout=subprocess.PIPE).stdout

    def veilpay(self, command: str) -> Any:
        return json.loads(self.run("veilpay", "--json", *command.split()))


def environment(checkout: Path, scratch: Path, days_later: int = 0) -> dict[str, str]:
    source = HERE / "../../payroll-under-faults/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", scratch / "clock.so", source], check=True)
    (scratch / "offset").write_bytes(struct.pack("qq", FROZEN_AT + days_later * 86_400 - int(time.time()), 0))
    return {
        **os.environ,
        "PATH": f"{checkout}/target/release:{checkout}/.tools/bin:{os.environ['PATH']}",
        "LD_PRELOAD": str(scratch / "clock.so"),
        "CLOCK_OFFSET": str(scratch / "offset"),
    }


@contextmanager
def detour(site: Site, lets_by: Callable[[bytes], bool]) -> Iterator[str]:
    """Gives a command's options for a way to the ledger that hangs up on all other calls."""
    network = (site.folder / ".veilpay/network.toml").read_text()
    ledger = tomllib.loads(network)["ledger"]

    class Link(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            """No WebSocket, so the client polls."""

        def do_POST(self) -> None:
            call = self.rfile.read(int(self.headers["Content-Length"]))
            if not lets_by(call):
                return
            request = urllib.request.Request(ledger.split(",")[0], call, {"Content-Type": "application/json"})
            with urllib.request.urlopen(request) as reply:
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(reply.read())

    with ThreadingHTTPServer(("127.0.0.1", 0), Link) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        file = site.folder / f"detour-{link.server_port}.toml"
        file.write_text(network.replace(ledger, f"http://127.0.0.1:{link.server_port}"))
        yield f"--timeout 15 --network {file.name}"
        file.unlink()
        link.shutdown()


def check(site: Site, reads: list[dict[str, Any]]) -> None:
    """The release itself must agree with the books."""
    for read in reads:
        try:
            shown, code = site.veilpay(read["command"]), 0
        except subprocess.CalledProcessError as failure:
            shown, code = {}, failure.returncode
        if code != read["exit"] or {name: shown[name] for name in read["figures"]} != read["figures"]:
            sys.exit(f"expected {read}, but it ended with {code} and showed {shown}")


def wait_for_checkpoints(site: Site) -> None:
    def status(operator: dict[str, str]) -> Any:
        with urllib.request.urlopen(f"{operator['url']}/v1/status") as reply:
            return json.load(reply)

    operators = tomllib.loads((site.folder / ".veilpay/network.toml").read_text())["operators"]
    head = status(operators[0])["head"]
    while any(status(operator)["recorded_through"] < head for operator in operators):
        time.sleep(0.5)


def without_logs_or_owners(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    entry.uid, entry.gid, entry.uname, entry.gname, entry.mtime = 0, 0, "", "", FROZEN_AT
    return None if Path(entry.name).name in ("node.log", "up.log") else entry


def store(site: Site, expected: dict[str, Any], stem: Path) -> None:
    with tarfile.open(stem.with_suffix(".tar.xz"), "w:xz") as archive:
        archive.add(site.folder, ".", filter=without_logs_or_owners)
    stem.with_suffix(".json").write_text(json.dumps(expected).replace('{"command"', '\n{"command"').replace(" \n", "\n") + "\n")
