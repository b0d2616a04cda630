#!/usr/bin/env python3
"""Runs the script of each open bug, and fails unless every one shows its bug. See README.md beside this file."""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parent.parent
LOGS = CHECKOUT / "target/open-bugs"
LIMIT_S = 480
CLEAN_UP_S = 60
SET_UPS = 3


class Verdict(StrEnum):
    SHOWS = "fails as expected"
    GONE = "DID NOT SHOW"
    UNKNOWN = "SET-UP FAILED"


def scripts() -> dict[str, Path]:
    return {path.stem: path for path in sorted(HERE.glob("*/*")) if path.suffix in (".py", ".sh")}


def log_of(script: Path) -> Path:
    return LOGS / f"{script.stem}.log"


def exit_code(script: Path) -> int | None:
    with log_of(script).open("w") as log:
        child = subprocess.Popen([script], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    try:
        return child.wait(LIMIT_S)
    except subprocess.TimeoutExpired:
        # An interrupt lets the script stop its network.
        os.killpg(child.pid, signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(CLEAN_UP_S)
        return None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()


def play(script: Path) -> Verdict:
    started, code = time.monotonic(), exit_code(script)
    # Python also exits 1 when the script itself breaks.
    broke = "Traceback (most recent call last)" in log_of(script).read_text(errors="replace")
    verdict = Verdict.GONE if code == 0 else Verdict.SHOWS if code == 1 and not broke else Verdict.UNKNOWN
    print(f"{verdict:18}{script.parent.name}/{script.stem}  {time.monotonic() - started:.0f} s", flush=True)
    return verdict


def play_all(chosen: list[Path], at_once: int) -> dict[Path, Verdict]:
    """Networks that start together can take each other's ports, so a script that reached no verdict starts again."""
    verdicts = dict.fromkeys(chosen, Verdict.UNKNOWN)
    for _ in range(SET_UPS):
        left = [script for script in chosen if verdicts[script] is Verdict.UNKNOWN]
        with ThreadPoolExecutor(at_once) as pool:
            verdicts.update(zip(left, pool.map(play, left), strict=True))
    return verdicts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="all bugs by default")
    parser.add_argument("-j", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="scripts at once")
    arguments, known = parser.parse_args(), scripts()
    if unknown := set(arguments.names).difference(known):
        sys.exit(f"There is no script for: {', '.join(sorted(unknown))}")
    told = (CHECKOUT / "README.md").read_text() + (CHECKOUT / "docs/limits.md").read_text()
    if not arguments.names and (unlisted := [name for name in known if f"/{name}.md)" not in told]):
        sys.exit(f"Neither the README's known issues nor the limits link to: {', '.join(unlisted)}")

    os.environ.setdefault("VEILPAY_REPO", str(CHECKOUT))
    os.environ.setdefault("VEILPAY_BIN", str(CHECKOUT / "target/debug/veilpay"))
    LOGS.mkdir(parents=True, exist_ok=True)
    verdicts = play_all([known[name] for name in arguments.names or known], arguments.j)
    failed = {script: verdict for script, verdict in verdicts.items() if verdict is not Verdict.SHOWS}
    for script, verdict in failed.items():
        print(f"\n{verdict}: {script.stem}\n{log_of(script).read_text(errors='replace')[-2000:]}")
    print(f"open-bugs: {len(verdicts) - len(failed)} passed, {len(failed)} failed")
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
