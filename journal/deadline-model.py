#!/usr/bin/env python3
"""What no order of work can beat, once small firms and advances must meet their limits too.

One perfectly divisible machine meets a set of deadlines exactly if no stretch of time must hold more work than fits.
This operator has no overhead, knows which firms are small, and does nothing for statements, totals, loops or funding.
Run it as `deadline-model.py SCENARIO FIRST_SEED LAST_SEED`. See what-lanes-cost.md.
"""

import math
import sys
import tomllib
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "scenarios"))
from ideal import drawn_start, firm_sizes, ideal  # type: ignore[import-not-found]

PAYSLIP_S, COVER_S, ADVANCE_S = 0.205, 0.31, 0.135
SMALL_FIRM_LIMIT_S = 8
# Of an advance's 20 s, a real one spends four blocks on sending and settling, and its last check waits six for finality.
COVER_LIMIT_S, ADVANCE_LIMIT_S = 10, 16

# When it is due, when it can begin, its core-seconds, and its limit if that is not the payslips'.
Work = tuple[float, int, float, float]


def all_work(scenario: dict[str, Any], small_limit_s: float) -> list[Work]:
    firms, pay = scenario["firms"], scenario["pay"]
    sizes, work = firm_sizes(firms["count"], firms["workers"], firms["zipf"]), []
    for firm, size in enumerate(sizes):
        limit_s = small_limit_s if size <= sizes[len(sizes) // 2] else math.inf
        for paid in range(0, size, pay["batch"]):
            due = drawn_start(scenario, firm, 0) + paid / pay["firm_workers_per_s"]
            work.append((due, int(due) + 1, min(pay["batch"], size - paid) * PAYSLIP_S, limit_s))
    return work


def advances(scenario: dict[str, Any]) -> list[Work]:
    work: list[Work] = []
    for credit in scenario.get("credit", []):
        for count in range(int(credit["for_s"] * credit["per_s"])):
            due = credit["at_s"] + count / credit["per_s"]
            work += [(due, int(due) + 1, COVER_S, COVER_LIMIT_S), (due, int(due) + 8, ADVANCE_S, ADVANCE_LIMIT_S)]
    return work


def fits(work: list[Work], slots: int, excused_s: float) -> bool:
    by_deadline = sorted((due + limit_s, begins, cost_s) for due, begins, cost_s, limit_s in work)
    for start in {begins for _, begins, _ in by_deadline}:
        owed_s = -excused_s
        for deadline, begins, cost_s in by_deadline:
            if begins >= start:
                owed_s += cost_s
                if owed_s > (deadline - start) * slots:
                    return False
    return True


def least_wait_s(scenario: dict[str, Any], small_limit_s: float, late_share: float) -> float:
    """`late_share` of all work may be left for any time, as a p99 allows."""
    payslips, others = all_work(scenario, small_limit_s), advances(scenario)
    excused_s = late_share * sum(cost_s for _, _, cost_s, _ in payslips + others)
    low, high = 7.0, 100.0
    while high - low > 0.05:
        wait_s = (low + high) / 2
        limited = [(due, begins, cost_s, min(limit_s, wait_s)) for due, begins, cost_s, limit_s in payslips]
        low, high = (low, wait_s) if fits(limited + others, scenario["pad"]["slots"], excused_s) else (wait_s, high)
    return high


def main() -> None:
    file, first, last = sys.argv[1:]
    print("seed, ideal.py's payslip p99, and above it: the longest wait, and the p99 if one in 100 is left for ever")
    for seed in range(int(first), int(last) + 1):
        scenario = {**tomllib.loads(Path(file).read_text()), "seed": seed}
        ideal_s = ideal(scenario)["payslip_p99_s"]
        print(seed, ideal_s, *(f"{least_wait_s(scenario, SMALL_FIRM_LIMIT_S, late) - ideal_s:.1f}" for late in [0, 0.01]))


if __name__ == "__main__":
    main()
