#!/usr/bin/env python3
"""Plays a payday on ethrex through a reorganization, and runs its transactions again on the bundled ledger."""

import argparse
import json
import os
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from decimal import Decimal
from itertools import groupby
from pathlib import Path
from typing import Any

from ethrex import CHAIN_ID, Ethrex, call, eventually, free_port

ROOT = Path(__file__).resolve().parents[2]
VEILPAY = Path(os.environ.get("VEILPAY_BIN", ROOT / "target/release/veilpay")).resolve()
RATES = {"federal": Decimal("22"), "state": Decimal("5"), "social": Decimal("6.2"), "retirement": Decimal("4")}
BUNDLED_BLOCK_GAS = 8_000_000_000
TREASURY = Decimal(50_000_000)


def veilpay(command: str) -> str:
    ran = subprocess.run([VEILPAY, *command.split()], capture_output=True, text=True, timeout=900)
    assert ran.returncode == 0, f"`veilpay {command}` ended with {ran.returncode}: {ran.stderr}"
    return ran.stdout.strip()


def assert_split(shown: dict[str, str], gross: Decimal) -> None:
    parts = {name: gross * rate / 100 for name, rate in RATES.items()}
    expected = {"gross": gross, **parts, "net": gross - sum(parts.values())}
    assert {name: Decimal(shown[name]) for name in expected} == expected, f"{shown} for a gross of {gross}"


def play_payday(chain: Ethrex, workers: int, readers: int) -> None:
    veilpay(f"up --ledger {chain.url} --funder funder.key --operators 4 --key-nodes 4 --gateways 1 --pad-scale 0")
    boss = veilpay("keygen boss.key --address")
    veilpay(f"fund {boss} --key funder.key --ether 10000")
    rates = " ".join(f"--{name} {rate}" for name, rate in RATES.items())
    created = veilpay(f"payroll create --key boss.key --year 2027 --json {rates}")
    os.environ["VEILPAY_PAYROLL"] = json.loads(created)["payroll"]

    keys = random.sample(range(workers), readers)
    staff = [veilpay(f"keygen {n}.key --address") if n in keys else f"0x{os.urandom(20).hex()}" for n in range(workers)]
    salaries, bonuses = ([Decimal(random.randrange(*cents)) / 100 for _ in staff] for cents in [(200_000, 900_000), (1, 50_000)])
    for name, amounts in [("salary", salaries), ("bonus", bonuses)]:
        rows = (f"{address},{amount}\n" for address, amount in zip(staff, amounts, strict=True))
        Path(f"{name}.csv").write_text(f"address,{name}\n" + "".join(rows))
    as_boss = "--key boss.key --timeout 600"
    veilpay(f"payroll fund {TREASURY} {as_boss}")
    veilpay(f"payroll hire salary.csv --yes {as_boss}")

    def nonce() -> int:
        return int(call(chain.url, "eth_getTransactionCount", boss, "latest"), 16)

    with ThreadPoolExecutor(8) as threads:
        before = nonce()
        paying = threads.submit(veilpay, f"payroll pay bonus.csv --run 1 --period 2027-01 --yes {as_boss}")
        eventually("the first payments", lambda: nonce() > before or paying.done())
        chain.blocks_to_replace = 5
        paying.result()
        assert chain.replaced_transactions > 0, "the reorganization undid nothing"
        totals = json.loads(veilpay(f"payroll totals --json {as_boss}"))
        gross = sum(salaries + bonuses, Decimal(0))
        assert_split(totals["amounts"], gross)
        assert (totals["workers_paid"], Decimal(totals["treasury"])) == (workers, TREASURY - gross), totals
        for n, payslip in zip(keys, threads.map(veilpay, (f"payslip --json --key {n}.key" for n in keys)), strict=True):
            assert_split(json.loads(payslip)["amounts"], salaries[n] + bonuses[n])
    print(f"{workers} were paid, though a reorganization undid {chain.replaced_transactions} transactions.")
    print(f"The totals, the treasury and {readers} payslips are right.")


def essence(receipt: dict[str, Any]) -> dict[str, Any]:
    logs = [[log[name] for name in ["address", "topics", "data"]] for log in receipt["logs"]]
    return {name: receipt[name] for name in ["status", "gasUsed", "contractAddress", "logsBloom"]} | {"logs": logs}


def transactions_of(url: str, number: int) -> list[dict[str, Any]]:
    return list(call(url, "eth_getBlockByNumber", hex(number), True)["transactions"])


def receipt(url: str, transaction: str) -> dict[str, Any]:
    return essence(eventually("a receipt", lambda: call(url, "eth_getTransactionReceipt", transaction)))


def compare_receipts(payday: str, funder: str) -> None:
    """Runs the payday's transactions on the bundled ledger. Contracts read the height and the time, so a new ethrex then
    gets the same blocks. Each has one sender's transactions, since ethrex chooses the order among senders."""
    sent = [it for number in range(int(call(payday, "eth_blockNumber"), 16)) for it in transactions_of(payday, number)]
    raw_of = [str(ROOT / ".tools/bin/cast"), "tx", "--raw", "--rpc-url", payday]
    raw = {it["hash"]: subprocess.check_output([*raw_of, it["hash"]], text=True).strip() for it in sent}
    url = f"http://127.0.0.1:{free_port()}"
    # On ethrex, no two blocks may have one timestamp.
    options = f"--data bundled --witness-beside witness --listen {url[7:]} --chain-id {CHAIN_ID} --fund {funder} --block-ms 1200"
    with subprocess.Popen([VEILPAY, "ledger", *options.split()], stderr=subprocess.DEVNULL) as bundled:
        try:
            eventually("the bundled ledger", lambda: call(url, "eth_chainId"))
            ours: dict[str, dict[str, Any]] = {}
            for _, group in groupby(sent, lambda it: it["from"]):
                hashes = [call(url, "eth_sendRawTransaction", raw[it["hash"]]) for it in group]
                ours |= {it: receipt(url, it) for it in hashes}
            heights = range(1, int(call(url, "eth_blockNumber"), 16) + 1)
            blocks = [call(url, "eth_getBlockByNumber", hex(number), False) for number in heights]
        finally:
            bundled.kill()

    with closing(Ethrex(Path("replay"), BUNDLED_BLOCK_GAS, funder, base_fee_wei=7)) as chain:
        chain.wait_until_ready()
        timestamp = 0
        for block in blocks:
            for transaction in block["transactions"]:
                call(chain.url, "eth_sendRawTransaction", raw[transaction])
            timestamp = max(timestamp + 1, int(block["timestamp"], 16))
            chain.seal(timestamp)
            assert chain.blocks[-1][1] == len(block["transactions"]), f"ethrex made another block {block['number']}"
        theirs = {it: receipt(chain.url, it) for it in ours}
    differing = [(it, name) for it in ours for name in ours[it] if theirs[it][name] != ours[it][name]]
    for it, name in differing[:10]:
        print(f"{it}: {name} is {str(theirs[it][name])[:100]} on ethrex, and here {str(ours[it][name])[:100]}")
    assert not differing, f"{len(differing)} differences"
    succeeded = sum(it["status"] == "0x1" for it in ours.values())
    logs = sum(len(it["logs"]) for it in ours.values())
    print(f"All {len(ours)} transactions have the same receipts on both ledgers: {succeeded} succeeded, with {logs} logs.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=2_000)
    parser.add_argument("--readers", type=int, help="how many of them open their payslips [default: all]")
    parser.add_argument("--bench", metavar="FLAGS", help="run veilpay-ledger-bench on ethrex instead, with these flags")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="veilpay-conformance-") as folder:
        os.chdir(folder)
        funder = veilpay("keygen funder.key --address")
        # Under full load, ethrex builds blocks just over Osaka's 8 MiB, and then refuses them.
        gas_limit, is_osaka = (2_000_000_000, False) if args.bench else (200_000_000, True)
        with closing(Ethrex(Path("ethrex"), gas_limit, funder, is_osaka=is_osaka)) as chain:
            chain.wait_until_ready()
            chain.proposer.start()
            if args.bench:
                flags = f"--ledger {chain.url} --funder funder.key {args.bench}"
                subprocess.run([VEILPAY.with_name("veilpay-ledger-bench"), *flags.split()], check=True)
                return
            try:
                play_payday(chain, args.workers, args.readers or args.workers)
            finally:
                veilpay("down")
            compare_receipts(chain.url, funder)


main()
