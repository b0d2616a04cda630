"""Gives commands as an impatient person would, and records each with what came back."""

import itertools
import json
import random
import re
import shlex
import subprocess
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

from ledger import checksummed

PATIENCE_S = 420
WALLET = Path(__file__).resolve().parents[2] / "contracts/artifacts/Wallet.bin"
RACE = re.compile("meanwhile|run it again|keeps changing", re.IGNORECASE)


def micros(dollars: str) -> int:
    return int(Decimal(dollars) * 10**6)


def differences(shown: Any, wanted: Any, path: str = "") -> list[str]:
    if isinstance(wanted, dict):
        return [it for name in wanted for it in differences((shown or {}).get(name), wanted[name], f"{path}.{name}")]
    value = micros(shown) if isinstance(shown, str) and type(wanted) is int else shown
    return [] if value == wanted else [f"{path} is {value}, and not {wanted}"]


class Desk:
    def __init__(self, program: str, folder: Path, record: dict[str, Any], now: Callable[[], float], kills: float) -> None:
        self.program, self.folder, self.record, self.now, self.kills = program, folder, record, now, kills
        self.dice, self.numbers, self.keys = random.Random(record["seed"]), itertools.count(), dict[str, str]()

    def run(self, line: str, may_kill: bool = False) -> dict[str, Any]:
        command, start = [self.program, *shlex.split(line), "--json"], self.now()
        limit_s = self.dice.uniform(0.1, 5) if may_kill and self.dice.random() < self.kills else PATIENCE_S
        try:
            done = subprocess.run(command, cwd=self.folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=limit_s)
            outcome = {"code": done.returncode, "out": done.stdout, "err": done.stderr}
        except subprocess.TimeoutExpired:
            outcome = {"code": None if limit_s < PATIENCE_S else "hung", "out": "", "err": ""}
        errand = {"line": line, "start": start, "end": self.now(), **outcome}
        self.record["commands"].append(errand)
        return errand

    def insist(self, line: str, is_over: Callable[[dict[str, Any]], bool] = lambda _: False) -> dict[str, Any]:
        """Repeats it after a kill, a delay, an unknown outcome or a race."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            errand = self.run(line, may_kill=True)
            is_open = errand["code"] in (None, 5, 6, 8) or errand["code"] in (3, 4) and RACE.search(errand["err"])
            if not is_open or is_over(errand) or time.monotonic() > deadline:
                return errand
            time.sleep(0.5)

    def result(self, errand: dict[str, Any], code: int = 0) -> Any:
        if errand["code"] != code:
            raise RuntimeError(f"`{errand['line']}` gave {errand['code']} at {errand['end']} s: {errand['err'][-700:]}")
        return json.loads(errand["out"] or "null")

    def do(self, line: str, who: str, code: int = 0) -> Any:
        return self.result(self.insist(f"{line} --key {self.keys[who]}"), code)

    def propose(self, line: str, firm: str, employer: str, approver: str) -> Any:
        """A dated raise, or a sending that was interrupted, takes more than one round."""
        file = f"{next(self.numbers)}.json"
        for _ in range(12):
            asked = f"{line} --payroll {firm} --proposal {file} --key {self.keys[employer]}"
            errand = self.insist(asked, lambda it: it["code"] == 5 and "approve" in it["err"])
            if errand["code"] != 5:
                break
            approve = f"payroll approve {file} --payroll {firm} --key {self.keys[approver]}"
            self.result(self.insist(f"{approve} --sign {self.result(self.insist(approve))['id']}"))
        return self.result(errand)

    def people(self, count: int, has_gas: bool = True) -> list[str]:
        files = [f"{next(self.numbers)}.key" for _ in range(count)]
        keys = {subprocess.check_output([self.program, "keygen", it, "--address"], cwd=self.folder, text=True).strip(): it for it in files}
        self.keys.update(keys)
        if keys and has_gas:
            self.result(self.insist(f"fund {' '.join(keys)}"))
        return list(keys)

    def person(self) -> str:
        return self.people(1)[0]

    def wallets(self, count: int, ledger: str) -> list[str]:
        """Contract wallets, each with a signer of its own. Call it before the faults begin."""
        wallets = []
        for signer in self.people(count):
            key, code = (self.folder / self.keys[signer]).read_text().strip(), WALLET.read_text().strip() + signer[2:].zfill(64)
            sent = subprocess.check_output(["cast", "send", "--json", "--rpc-url", ledger, "--private-key", key, "--create", code])
            wallets.append(checksummed(json.loads(sent)["contractAddress"]))
            self.keys[wallets[-1]] = f"{self.keys[signer]} --wallet {wallets[-1]}"
        self.result(self.insist(f"fund {' '.join(wallets)}"))
        return wallets

    def adopt(self, name: str) -> str:
        address: str = self.record["parties"][name].lower()
        self.keys[address] = f"{name}.key"
        return address

    def file(self, lines: list[str]) -> str:
        name = f"{next(self.numbers)}.csv"
        self.record["files"][name] = lines
        (self.folder / name).write_text("\n".join(lines) + "\n")
        return name

    def compare(self, what: str, shown: Any, wanted: Any) -> None:
        self.record["comparisons"] += 1
        for difference in differences(shown, wanted):
            self.record["mishaps"].append(f"at {self.now()} s, {what}: {difference}")
            print(self.record["mishaps"][-1], flush=True)
