#!/usr/bin/env python3
"""Plays payroll under faults and judges the record, or judges a saved record. See README.md."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checks
import ledger
import links
import token_ledger
from doctor import SPOILERS
from fronts import Front
from hazards import FURTHER, BEYOND_THE_LIMITS, USUAL, Hazards
from key_people import KeyFirm, KeyTokenFirm
from move_people import MovingFirm
from network import Network, until
from period_people import PeriodFirm
from token_people import TokenFirm

RECOVERY_S = 240
SHOWN = 5


def start_all(tasks, mishaps):
    def guarded(task):
        try:
            task()
        except Exception:
            mishaps.append(f"the test itself failed: {traceback.format_exc()}")

    threads = [threading.Thread(target=guarded, args=[task], daemon=True) for task in tasks]
    for thread in threads:
        thread.start()
    return threads


def read_the_books(office, runs_of):
    reads = [read for firm in office.firms for read in firm.read_the_books(runs_of(firm))]
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda read: office.do(*read[:4], **read[4]), reads))


def play(options, root, record):
    began, mishaps, calm = time.monotonic(), record["mishaps"], threading.Event()

    def now():
        return round(time.monotonic() - began, 3)

    def say(text):
        print(f"{now():5.0f} s  {text}", flush=True)

    shape = ["--operators", options.operators, "--key-nodes", options.key_nodes]
    shape += ["--block-ms", options.block_ms, "--pad-scale", 0.05]
    network, office, strands = Network(os.environ["VEILPAY_BIN"], root, shape, mishaps), None, []
    hazards = Hazards([] if options.no_faults else options.hazards, network, record, root, now, calm)
    try:
        say("Starting the network")
        network.up()
        network.take_over(hazards.prepare)
        witness = ledger.Witness(network.of("ledger"), record["polls"], now)
        office = hazards.office(network, witness, record, root, now, calm)
        kind = TokenFirm if options.token else PeriodFirm
        kind = {"move": MovingFirm, "keys": KeyTokenFirm if options.token else KeyFirm}.get(options.play, kind)
        has_token = issubclass(kind, TokenFirm)
        office.firms = [kind(office, index) for index in range(options.firms)]
        office.network_file = root / "through-links.toml"
        relays = links.put_before(network.of("ledger", "gateway"), network.file, office.network_file, Front)

        # That file names no token, so only employers get test dollars.
        funder = ["--network", office.network_file, "--key", network.dir / "funder.key"]
        gasless = {it for firm in office.firms for it in firm.workers} if options.gasless else set()
        network.run("fund", *(it for it in office.keys if it not in gasless), *funder)
        if has_token:
            office.token = network.run("fund", *(it for firm in office.firms for it in firm.employers), "--dollars", 10**9, *funder)["token"].lower()

        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda firm: firm.prepare(), office.firms))
        say(f"Playing for {options.seconds} s")
        if not options.no_faults:
            faults = hazards.faults(network, witness, record, now, calm)
            strands = start_all([*faults.strands(relays), *hazards.strands(office, relays)], mishaps)
        people = start_all([life for firm in office.firms for life in firm.lives()], mishaps)
        time.sleep(options.seconds)
        record["calm_at"] = now()
        calm.set()
        office.closing.set()
        for strand in strands:
            strand.join()

        say("The faults have ended. Waiting for every errand")
        if not until(lambda: not any(thread.is_alive() for thread in people), RECOVERY_S):
            mishaps.append(f"errands were still open {RECOVERY_S} s after the last fault")
        for node in network.nodes:
            node.check_alive()
            if not until(node.is_ready, 60):
                mishaps.append(f"{node.name} did not get ready")
        network.run("status", "--network", network.file)

        say("Reading every payslip and total")
        record["closing_at"] = now()
        read_the_books(office, lambda firm: range(1, firm.run + 1))
        say("Stopping the network, starting it again, and reading the last runs")
        witness.stopped.set()
        for node in reversed(network.nodes):
            node.terminate()
        network.down()
        network.up()
        office.network_file = network.file
        read_the_books(office, lambda firm: [0])

        url = json.loads((network.dir / "up.json").read_text())["ledger"].split(",")[0]
        last = int(ledger.call(url, "eth_getBlockByNumber", "finalized", False, timeout=30)["number"], 16)
        record["hashes"] = ledger.final_hashes(url, last)
        for call in record["raw_calls"]:
            receipt = ledger.call(url, "eth_getTransactionReceipt", call["transaction"], timeout=30)
            call["outcome"] = ["reverted", "ran"][int(receipt["status"], 16)] if receipt else "dropped"
        for firm in office.firms:
            entry = {"address": firm.address, "founded_as": firm.founded_as or firm.address, "employer": firm.employers[0]}
            entry["is_new"] = firm.is_new
            record["firms"].append({**entry, "events": firm.final_events(url, last)})
        if has_token:
            record["arrivals"] = token_ledger.arrivals(url, office.token, last)
    finally:
        calm.set()
        for strand in strands:
            strand.join()
        if office:
            office.closed.set()
            office.closing.set()
            for process in list(office.running):
                process.kill()
        network.down()


def judge(record):
    print(*checks.summary(record), sep="\n")
    history = checks.History(record)
    found = {check: list(check(history)) for check in checks.CHECKS}
    for check, violations in found.items():
        print(f"{'BROKEN' if violations else 'kept':8}{check.__name__}: {len(violations)}")
        for violation in violations[:SHOWN]:
            print(f"          {violation}")

    caught, missed = 0, []
    for spoil in SPOILERS:
        spoiled = json.loads(json.dumps(record))
        try:
            check = spoil(spoiled)
        except (StopIteration, IndexError):
            print(f"The record has nothing to spoil for {spoil.__name__}")
            continue
        if len(list(check(checks.History(spoiled)))) > len(found[check]):
            caught += 1
        else:
            missed.append(spoil.__name__)
    print(f"Spoiled records: {caught} caught, {len(missed)} missed", *missed)
    return not missed and not any(found.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", help="a number to play, or a saved record to judge")
    parser.add_argument("--seconds", type=int, default=300, help="how long load and faults last")
    # Off by default. Gain: tells a bug that needs a failed node from one that does not. Not measured. Why off: faults
    # are what this tests. Turn on: to narrow a failure down. See journal/bugs/paid-twice.md for one such run.
    parser.add_argument("--no-faults", action="store_true", help="a control: only clients are killed")
    known = sorted({*USUAL, *FURTHER, *BEYOND_THE_LIMITS})
    parser.add_argument("--hazards", nargs="*", choices=known, default=USUAL, help="see README.md")
    # Off by default. Gain: three more hazards, of which `bidders` showed journal/bugs/unread-searches.md. Not measured
    # otherwise. Why off: they displace some of the usual faults: with `full`, only three kills in ten are sudden. Turn
    # on: for a second run beside the usual one, as `make payroll-under-faults` does. See
    # journal/bugs/audit-forges-on-readers-thread.md.
    parser.add_argument("--further", dest="hazards", action="store_const", const=FURTHER, help="the second run of README.md")
    kinds = parser.add_mutually_exclusive_group()
    kinds.add_argument("--token", action="store_true", help="play firms that pay in a token")
    kinds.add_argument("--move", dest="play", action="store_const", const="move", help="play old firms that move, and then get a token")
    parser.add_argument("--keys", action="store_true", help="play second approvers, changes of key and recoveries")
    parser.add_argument("--gasless", action="store_true", help="give workers no gas, so that the relayer sends for them")
    parser.add_argument("--firms", type=int, default=4)
    parser.add_argument("--operators", type=int, default=7)
    parser.add_argument("--key-nodes", type=int, default=7)
    parser.add_argument("--block-ms", type=int, default=250)
    # Off by default. Gain: the logs and disks can be read afterwards. Not measured. Why off: they take disk. Turn on:
    # to look into a run. No journal entry covers it.
    parser.add_argument("--keep", action="store_true", help="keep the nodes' logs and disks")
    options = parser.parse_args()
    if not options.seed.isdigit():
        return judge(json.loads(Path(options.seed).read_text()))
    if options.keys and options.play:
        parser.error("firms of the first release have no --keys")
    options.play = "keys" if options.keys else options.play
    if "VEILPAY_BIN" not in os.environ:
        parser.error("set VEILPAY_BIN to the veilpay program")

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    root = Path(tempfile.mkdtemp(prefix=f"payroll-under-faults-{options.seed}-"))
    record = {"seed": int(options.seed), "play": options.play, "closing_at": 0, "doubtful_files": [], "raw_calls": [], "peak_bytes": {}}
    record.update({name: [] for name in ("errands", "faults", "firms", "hashes", "mishaps", "polls")})
    try:
        play(options, root, record)
    finally:
        root.with_suffix(".json").write_text(json.dumps(record))
        print(f"The record is {root}.json")
        if not options.keep:
            shutil.rmtree(root)
    return judge(record)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
