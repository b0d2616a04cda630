#!/usr/bin/env python3
"""verdict.py WORK NAME... prints a row of a table for each run of run.sh, and fails unless all ended as they should."""

import json
import re
import sys
from pathlib import Path
from typing import NamedTuple

# A storm that lacks cores shows these with no bug at all.
OF_STARVATION = ("unanswered", "unresolved")


class Row(NamedTuple):
    expected: str
    found: str
    verdict: str


def judge_test(test: str, without_bug: Path, with_bug: Path) -> Row:
    # A test that is missing, or does not compile, says nothing.
    output = "".join(file.read_text() for file in (without_bug, with_bug) if file.exists())
    said = re.findall(rf"test {test} \.\.\. (\w+)", output)
    outcomes = ", then ".join(said)
    verdict = {"ok, then FAILED": "caught", "ok, then ok": "MISSED"}.get(outcomes, f"NO VERDICT: see {with_bug}")
    return Row(f"`{test}` fails", outcomes or "nothing", verdict)


def judge_storm(violation: str | None, run: Path) -> Row:
    if not (run / "report.json").exists():
        return Row(violation or "nothing", "nothing", f"DID NOT RUN: see {run / 'output'}")
    report = json.loads((run / "report.json").read_text())
    found = {kind: n for kind, n in report["violations"].items() if n}
    # Runs that share a machine make each other's stamps late.
    found |= {f"not checked: {gap}": n for gap, n in report["not_checked"].items() if gap != "late_stamp"}
    counts = ", ".join(f"{kind} {n}" for kind, n in found.items()) or "nothing"
    if violation in OF_STARVATION and violation in found and (sign := sign_of_starvation(run)):
        return Row(violation, counts, f"NO VERDICT: {sign}; play it again with more cores or fewer JOBS")
    if violation:
        return Row(violation, counts, "caught" if violation in found else "MISSED")
    return Row("nothing", counts, "NOT CLEAN" if found else "clean")


def sign_of_starvation(run: Path) -> str | None:
    if json.loads((run / "report.json").read_text())["harness"]["bottlenecks"]:
        return "its own load was late"
    if judge_storm(None, run.with_name("unpatched")).verdict != "clean":
        return "no unpatched storm beside it was clean"
    return None


def judge(work: Path, name: str) -> Row:
    run = work / "runs" / name
    if name == "unpatched":
        return judge_storm(None, run)
    patch = Path(__file__).with_name(f"{name}.patch").read_text()
    if named := re.search(r"Caught by: \S+ (\S+)", patch):
        return judge_test(named[1], work / "passes" / named[1], run / "output")
    [violation] = re.findall(r"Caught as: (\w+)", patch)
    return judge_storm(violation, run)


if __name__ == "__main__":
    rows = {name: judge(Path(sys.argv[1]), name) for name in sys.argv[2:]}
    for name, row in rows.items():
        print(f"| `{name}` | {' | '.join(row)} |")
    sys.exit(any(row.verdict not in ("caught", "clean") for row in rows.values()))
