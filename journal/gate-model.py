#!/usr/bin/env python3
"""A rough model of three gates, one of them a quarter slower. See cheaper-gateways.md."""

import heapq
import random
from multiprocessing import Pool

STEP_S, STEPS, HEAD_START_S = 0.01, 4000, 0.3
# In each step: old values, and statements that never hang up.
OLD, WIDE = 10, 2
# Of a read's cost, the part that receiving any call takes.
RECEIVING = 0.22
POLICIES = ("as shipped", "setback 1 s", "wide hedges last", "refuse once", "newest first")


def place(policy: str, now: float, hedge: int, is_wide: bool) -> float:
    if policy == "newest first":
        return 1000 * hedge - now
    if policy == "wide hedges last" and is_wide:
        return now + 1000 * hedge
    return now + hedge * (1 if policy == "setback 1 s" and not is_wide else 5)


def play(policy: str, reads_per_s: int) -> str:
    dice, speeds = random.Random(1), (0.75, 1, 1)
    budgets, busy = [0.0] * 3, [0.0] * 3
    queues: list[list[tuple[float, int, bool]]] = [[], [], []]
    calls: list[tuple[float, int, int, int, int, bool]] = []
    due: dict[int, float] = {}
    done: dict[int, float] = {}
    for step in range(STEPS):
        now = step * STEP_S
        for index in range(OLD + WIDE):
            read = step * (OLD + WIDE) + index
            if index < OLD:
                due[read] = now
            heapq.heappush(calls, (now, read, dice.randrange(3), 0, 0, index >= OLD))
        while calls and calls[0][0] <= now:
            _, read, at, rank, hedge, is_wide = heapq.heappop(calls)
            if done.get(read, 99) <= now:
                continue
            budgets[at] -= RECEIVING
            is_refused = policy == "refuse once" and rank == 0 and bool(queues[at]) and now - queues[at][0][0] > 0.1
            if not is_refused:
                heapq.heappush(queues[at], (place(policy, now, hedge, is_wide), read, is_wide))
            if rank < 2:
                later = (now, 0) if is_refused else (now + HEAD_START_S, hedge + 1)
                heapq.heappush(calls, (later[0], read, (at + 1) % 3, rank + 1, later[1], is_wide))
        for at, queue in enumerate(queues):
            budgets[at] += speeds[at] * reads_per_s * STEP_S
            while budgets[at] > 0 and queue:
                _, read, is_wide = heapq.heappop(queue)
                if done.get(read, 99) > now:
                    budgets[at] -= 1 - RECEIVING
                    if not is_wide:
                        takes_s = (0.08 + 0.3 * busy[at] ** 4) * dice.uniform(0.5, 1.8)
                        done[read] = min(done.get(read, 99), now + takes_s)
            busy[at] += ((budgets[at] <= 0) - busy[at]) * 0.03
            budgets[at] = min(budgets[at], 0)
    waits = sorted(done.get(read, float("inf")) - at for read, at in due.items() if 15 < at < 25)
    return f"{reads_per_s} a second, {policy}: p50 {waits[len(waits) // 2]:.1f}, p99 {waits[len(waits) * 99 // 100]:.1f}"


if __name__ == "__main__":
    print("\n".join(Pool().starmap(play, [(policy, rate) for rate in (775, 710, 650) for policy in POLICIES])))
