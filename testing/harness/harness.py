"""Starts and harms nodes through `veilpay-harness`. Any thread may call it."""

from __future__ import annotations

import itertools
import json
import os
import signal
import subprocess
import threading
from collections.abc import Sequence
from concurrent import futures
from pathlib import Path
from typing import Any

TARGET = Path(__file__).resolve().parents[2] / "target"


def built(name: str) -> Path:
    found = sorted(TARGET.glob(f"*/{name}"), key=os.path.getmtime)
    if not found:
        raise RuntimeError(f"{name} is not built: run `make programs`")
    return found[-1]


def program() -> Path:
    return Path(os.environ["VEILPAY_HARNESS"]) if "VEILPAY_HARNESS" in os.environ else built("veilpay-harness")


class Harness:
    """Its processes are killed when this one ends, however it ends."""

    def __init__(self) -> None:
        self.child = subprocess.Popen([program()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.ids, self.lock = itertools.count(), threading.Lock()
        self.replies: dict[int, futures.Future] = {}
        self.endings: dict[int, futures.Future] = {}
        threading.Thread(target=self.listen, daemon=True).start()

    def close(self) -> None:
        assert self.child.stdin
        self.child.stdin.close()
        self.child.wait()

    def listen(self) -> None:
        for said in map(json.loads, self.child.stdout or []):
            if "ended" in said:
                self.endings.pop(said["ended"]).set_result(said["code"])
            elif said.get("error"):
                self.replies.pop(said["id"]).set_exception(RuntimeError(said["error"]))
            else:
                self.replies.pop(said["id"]).set_result(said)
        for awaited in [*self.replies.values(), *self.endings.values()]:
            awaited.set_exception(RuntimeError("veilpay-harness has ended"))

    def order(self, do: str, **fields: Any) -> dict:
        order = {"id": next(self.ids), "do": do, **fields}
        reply = self.replies[order["id"]] = futures.Future()
        with self.lock:
            print(json.dumps(order, default=os.fspath), file=self.child.stdin, flush=True)
        return reply.result()

    def start(self, command: Sequence, log: Path | str, env: dict[str, str] | None = None) -> Process:
        """Its output is appended to `log`, and `env` is added to its environment."""
        name = next(self.ids)
        ending = self.endings[name] = futures.Future()
        started = self.order("start", id=name, command=command, dir=os.getcwd(), log=log, env=env or {})
        return Process(self, name, started["pid"], ending)

    def signal_all(self, processes: Sequence[Process], number: int) -> None:
        """At one instant."""
        self.order("signal", processes=[process.name for process in processes], signal=number)

    def wipe(self, data: Path) -> None:
        self.order("wipe", data=data)

    def rewind(self, data: Path, copy: Path) -> None:
        self.order("rewind", data=data, copy=copy)


class Process:
    """What it shares with `subprocess.Popen` means the same."""

    def __init__(self, harness: Harness, name: int, pid: int, ending: futures.Future) -> None:
        self.harness, self.name, self.pid, self.ending = harness, name, pid, ending

    def poll(self) -> int | None:
        return self.ending.result() if self.ending.done() else None

    returncode = property(poll)

    def wait(self, timeout: float | None = None) -> int:
        try:
            return self.ending.result(timeout)
        except futures.TimeoutError:
            raise subprocess.TimeoutExpired(f"process {self.pid}", timeout or 0) from None

    def send_signal(self, number: int) -> None:
        self.harness.signal_all([self], number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)

    def terminate(self) -> None:
        self.send_signal(signal.SIGTERM)

    def fill_disk(self, most_bytes: int) -> None:
        """From now on no write gets past that offset of any file."""
        self.harness.order("fill_disk", process=self.name, most_bytes=most_bytes)

    def copy_disk(self, data: Path, copy: Path) -> None:
        """Keeps what a crash at this moment would leave."""
        self.harness.order("copy_disk", process=self.name, data=data, copy=copy)
