"""Lends a disk to a test in another language: serve_disk.py ROOT SEED.

Each line of input is `cut`, `wipe`, or `restore FOLDER`. One line comes back when the disk is ready, and after each.
"""
import random
import sys

from disk import Disk


def serve(root: str, seed: str) -> None:
    disk = Disk(root, random.Random(seed))
    print("ready", flush=True)
    for line in sys.stdin:
        order, _, folder = line.strip().partition(" ")
        losses = disk.lose_power() if order == "cut" else disk.replace(folder or None)
        print("; ".join(losses or []), flush=True)


if __name__ == "__main__":
    serve(*sys.argv[1:])
