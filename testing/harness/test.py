#!/usr/bin/env python3
"""Each fault that the harness offers really happens, on real processes."""

import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from harness import Harness, Process

# Writes each number to 200 files in turn, from a thread that is not its first.
COUNTER = """
import itertools, os, sys, threading
def count():
    files = [os.open(f"{sys.argv[1]}/{name:03}", os.O_CREAT | os.O_WRONLY) for name in range(200)]
    for number in itertools.count(1):
        for file in files:
            os.pwrite(file, b"%12d" % number, 0)
threading.Thread(target=count).start()
"""


def until(is_true: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not is_true():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def counts(folder: Path) -> list[int]:
    return [int(file.read_text() or 0) for file in sorted(folder.iterdir())]


def state(pid: int) -> str:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except OSError:
        return "X"


class Faults(unittest.TestCase):
    harness = Harness()

    def setUp(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.log, self.data, self.copy = root / "log", root / "data", root / "copy"
        self.data.mkdir()

    def counter(self) -> Process:
        process = self.harness.start([sys.executable, "-c", COUNTER, self.data], self.log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        until(lambda: counts(self.data)[199:] > [0])
        return process

    def test_an_ending_is_reported_with_its_code_or_signal(self) -> None:
        self.assertEqual(self.harness.start(["sh", "-c", "echo $WORD; exit 3"], self.log, {"WORD": "last"}).wait(), 3)
        self.assertEqual(self.log.read_text(), "last\n")
        process = self.harness.start(["sleep", "600"], self.log)
        self.assertRaises(subprocess.TimeoutExpired, process.wait, 0.05)
        process.kill()
        self.assertEqual((process.wait(), process.returncode), (-9, -9))

    def test_an_order_that_fails_says_why(self) -> None:
        self.assertRaisesRegex(RuntimeError, "cannot start", self.harness.start, [self.data / "missing"], self.log)
        self.assertRaisesRegex(RuntimeError, "copy", self.harness.rewind, self.data, self.copy)

    def test_a_copy_is_of_one_instant_and_a_rewind_goes_back_to_it(self) -> None:
        process = self.counter()
        process.copy_disk(self.data, self.copy)
        then = counts(self.copy)
        self.assertEqual(then, sorted(then, reverse=True))
        self.assertLessEqual(then[0] - then[199], 1)
        until(lambda: counts(self.data)[199] > then[0])
        process.kill()
        process.wait()
        (self.data / "later").touch()
        self.harness.rewind(self.data, self.copy)
        self.assertEqual(counts(self.data), then)
        self.harness.wipe(self.data)
        self.assertFalse(self.data.exists())

    def test_a_full_disk_fails_writes(self) -> None:
        process = self.harness.start(["sh", "-c", "trap '' XFSZ; while echo; do sleep 0.01; done; exit 7"], self.log)
        until(self.log.read_text)
        process.fill_disk(0)
        self.assertEqual(process.wait(120), 7)

    def test_nodes_are_in_the_rigs_session_and_can_be_stopped_after_ctrl_c(self) -> None:
        process = self.harness.start(["sleep", "600"], self.log)
        self.assertEqual(os.getsid(process.pid), os.getsid(0))
        self.harness.child.send_signal(signal.SIGINT)
        process.terminate()
        self.assertEqual(process.wait(120), -signal.SIGTERM)

    def test_a_paused_node_does_not_outlive_a_rig_that_is_killed(self) -> None:
        rig = f"""
import harness, os
node = harness.Harness().start(["sleep", "600"], os.devnull)
node.send_signal({signal.SIGSTOP:d})
print(node.pid, flush=True)
os.kill(os.getpid(), 9)
"""
        pid = int(subprocess.run([sys.executable, "-c", rig], cwd=Path(__file__).parent, stdout=subprocess.PIPE).stdout)
        until(lambda: state(pid) in "ZX")


if __name__ == "__main__":
    unittest.main()
