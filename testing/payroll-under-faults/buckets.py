"""Gives each operator the smallest window and a bucket of its own, and harms those buckets."""

import contextlib
import random
from typing import Any

from faults import Faults

SETTINGS = "\n[operator.bucket]\nwindow_gb = 0.001\nfolder = 'bucket'\n"


def give_buckets(operators: list[Any]) -> None:
    for node in operators:
        (node.dir / "bucket").mkdir()
        with (node.dir / "node.toml").open("a") as config:
            config.write(SETTINGS)


def harm_buckets(faults: Faults, dice: random.Random) -> None:
    """Even all may lose everything, since the ledger is enough to compute it again."""
    operators = faults.network.of("operator")
    while not faults.calm.wait(dice.uniform(5, 25)):
        kind, count = dice.choice(["away", "emptied", "changed"]), dice.choices([1, 3, len(operators)], [4, 3, 1])[0]
        struck, start = dice.sample(operators, count), faults.now()
        objects = [it for node in struck for it in (node.dir / "bucket").glob("*/*-*")]
        if kind == "away":
            for node in struck:
                (node.dir / "bucket").rename(node.dir / "unmounted")
            faults.calm.wait(dice.uniform(2, 15))
            for node in struck:
                (node.dir / "unmounted").rename(node.dir / "bucket")
        for path in objects:
            # Its operator may be replacing it.
            with contextlib.suppress(FileNotFoundError):
                if kind == "emptied":
                    path.unlink()
                elif kind == "changed":
                    with path.open("r+b") as file:
                        file.seek(dice.randrange(path.stat().st_size or 1))
                        file.write(dice.randbytes(8))
        if objects:
            fault = {"kind": f"bucket {kind}", "nodes": [it.name for it in struck], "objects": len(objects)}
            faults.record["faults"].append({**fault, "start": start, "end": faults.now()})
