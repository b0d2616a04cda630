#!/usr/bin/env python3
"""Simulate a scenario on many seeds and with several numbers of slots, and print how the waits spread.

A seed decides which firms pay at the same time. Each run is the real scheduler on a virtual clock, with no overhead.
docs/capacity.md says how to size an operator from the table.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from ideal import ideal

ROOT = Path(__file__).resolve().parent.parent
BUILD = "cargo build --release --workspace --example payday"
COLUMNS = {"payslip": "Payslips", "small_firm_payslip": "Small firms", "statement": "Statements", "firm_total": "Totals"}

Run = dict[str, Any]


def simulate(program: Path, file: Path, slots: int, seed: int) -> Run:
    command = [str(program), str(file), "--slots", str(slots), "--seed", str(seed)]
    run = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    scenario = tomllib.loads(file.read_text())
    return {**run, "ideal": ideal({**scenario, "seed": seed, "pad": {**scenario["pad"], "slots": slots}})}


def spread(waits_s: list[float]) -> str:
    return f"{statistics.median(waits_s):.1f} / {max(waits_s):.1f}" if waits_s else ""


def row(slots: int, runs: list[Run]) -> str:
    cells = [spread([run["wait_s"][kind]["p99"] for run in runs if kind in run["wait_s"]]) for kind in COLUMNS]
    return f"| {slots} | {' | '.join(cells)} | {spread([run['ideal']['payslip_p99_s'] for run in runs])} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--slots", type=int, nargs="+", required=True, help="of each operator")
    parser.add_argument("--seeds", type=int, default=10, help="play the seeds from 1 to this (default: 10)")
    parser.add_argument("--jobs", type=int, default=min(os.cpu_count() or 1, 4), help="runs at once")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/examples/payday")
    parser.add_argument("--report", type=Path, help="also write every run here, as JSON")
    args = parser.parse_args()
    if min(*args.slots, args.seeds, args.jobs) < 1:
        parser.error("--slots, --seeds and --jobs must be at least 1")
    if not args.scenario.is_file():
        parser.error(f"{args.scenario} is not a file")
    if not args.program.is_file():
        parser.error(f"{args.program} is missing; run `{BUILD}`")

    print("p99 in seconds, on the median seed / on the worst\n")
    print(f"| Slots | {' | '.join(COLUMNS.values())} | An ideal operator's payslips |")
    print("|---" * (len(COLUMNS) + 2) + "|")
    runs: list[Run] = []
    with ProcessPoolExecutor(args.jobs) as pool:
        cases = itertools.product(args.slots, range(1, args.seeds + 1))
        for job in [pool.submit(simulate, args.program, args.scenario, slots, seed) for slots, seed in cases]:
            try:
                runs.append(job.result())
            except subprocess.CalledProcessError as error:
                pool.shutdown(cancel_futures=True)
                parser.exit(1, f"the simulation ended with code {error.returncode}\n")
            if len(runs) % args.seeds == 0:
                print(row(runs[-1]["slots"], runs[-args.seeds :]), flush=True)
    if args.report:
        args.report.write_text("[\n" + ",\n".join(map(json.dumps, runs)) + "\n]\n")


if __name__ == "__main__":
    main()
