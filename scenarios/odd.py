#!/usr/bin/env python3
"""Print a small, odd scenario: `odd.py SEED > odd.toml`. Its faults leave a quorum at the end, so it must end clean."""

import json
import random
import sys

SIZES = {"operator": 20, "key": 13, "gateway": 3, "ledger": 1}
LASTING = ["lie", "equivocate", "withhold", "slow", "kill", "pause", "cut"]
PASSING = ["kill", "pause", "cut", "wipe", "rewind"]
COSTS_MS = [(5, 25, 50), (5, 25, 50), (0, 0, 0), (1, 60, 10), (12, 12, 12), (0.5, 2.5, 120)]

seed = int(sys.argv[1])
rng = random.Random(seed)


def either(*values):
    return rng.choice(values)


def chance(probability):
    return rng.random() < probability


def table(header, **fields):
    lines = [f"{key} = {json.dumps(value)}" for key, value in fields.items() if value is not None]
    print(header, *lines, "", sep="\n")


def span():
    at_s = rng.randrange(seconds - 5)
    return {"at_s": at_s, "for_s": rng.randrange(3, seconds - at_s + 1)}


seconds, block_ms, burns = either(20, 40, 60), either(250, 500, 1000, 1000, 1000, 2000), chance(0.15)
firms = either(1, 2, 7, 30, 120)
payments = max(firms, either(20, 40) if burns else either(10, 200, 500, 900))
runs = 1 if burns else either(1, 1, 2, 4)
# With a real pad, twenty operators on one machine can do little.
firms, workers = (min(firms, 7), 12) if burns else (firms, max(firms, payments // runs))

table("# Made by odd.py.", name=f"odd-{seed}", seed=seed, seconds=seconds)
table("[ledger]", block_ms=block_ms)
costs = dict(zip(("add_ms", "mul_ms", "input_ms"), either(*COSTS_MS)))
table("[pad]", mode="cpu" if burns else "wait", slots=either(1, 2) if burns else either(3, 8, 20, 96), **costs)
table("[firms]", count=firms, workers=workers, zipf=either(0, 0.5, 0.8, 1.0, 2.0), same_salary=either(True, False))
table(
    "[pay]",
    runs=runs,
    batch=either(1, 7, 50, 200),
    starts=either([1], [1, 0], [0, 0, 1], [1, 5, 1, 0]),
    firm_workers_per_s=either(10, 100, 1000),
    payslip_share=either(0, 0.3, 1.0, 1.0),
)

if chance(0.4) and not burns:
    table("[[chain]]", at_s=rng.randrange(seconds), depth=either(1, 2, 999, 1001, 3000), count=min(firms, either(1, 3)))
if chance(0.4) and not burns:
    table("[[hot]]", **span(), per_s=either(0.5, 20, 150))
if chance(0.5) and not burns:
    table("[[flood]]", **span(), per_s=either(1, 50, 150), zipf=either(0, 1.5), forbidden_share=either(0, 0.1, 1.0))
if chance(0.5) and not burns:
    table("[[credit]]", **span(), per_s=either(0.3, 2, 8), over_limit_share=either(0, 0.3, 1.0))
if chance(0.4) and not burns:
    table("[[revoke]]", **span(), per_s=either(0.5, 4))
if chance(0.4) and not burns:
    table("[[bad_input]]", **span(), per_s=either(1, 6))
for _ in range(either(0, 1, 1, 2)):
    at_s, depth, fate = rng.randrange(seconds), either(1, 3, 6, 6), either("replay", "shuffle", "drop")
    table("[[reorg]]", at_s=at_s, depth=depth, fate=fate, every_s=either(None, None, 7, 15))

operators, key_nodes = rng.sample(range(20), 6), rng.sample(range(13), 4)
if chance(0.8):
    for nodes in (operators[:3], operators[3:]):
        table("[[fault]]", at_s=either(0, 0, 10), role="operator", nodes=nodes, kind=either(*LASTING))
if chance(0.5):
    table("[[fault]]", at_s=either(0, 5), role="key", nodes=key_nodes, kind=either(*LASTING))
if chance(0.5):
    table("[[fault]]", at_s=either(0, 5), role="gateway", nodes=rng.sample(range(3), either(1, 2)), kind=either(*LASTING))
for _ in range(either(0, 1, 2, 4)):
    role, size = either(*SIZES.items())
    when = {"at_s": rng.randrange(seconds), "for_s": either(1, 5, 15)}
    nodes = sorted(rng.sample(range(size), either(1, (size + 1) // 2, size)))
    table("[[fault]]", **when, role=role, nodes=nodes, kind=either(*PASSING))
