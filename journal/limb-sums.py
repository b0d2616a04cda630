#!/usr/bin/env python3
"""Prints the figures of limb-sums.md: what limbs give away, plain, blinded and normalized."""

import itertools
import math
import random
from collections import Counter

random.seed(1)
STEP = 5_000  # $50, in cents


def limbs(*weighted_cents):
    """The limbs of a sum of inputs, each given with its count, once it is in micro-dollars."""
    sums = [sum(count * (cents >> 8 * i & 255) for count, cents in weighted_cents) for i in range(4)]
    return tuple(16 * here + 39 * below for here, below in zip(sums + [0], [0] + sums))


def carries(limbs):
    return list(itertools.accumulate(limbs[:-1], lambda carry, limb: (limb + carry) >> 8, initial=0))[1:]


def guess_a_salary(mask_bits, trials=20_000):
    """Twelve pays with one bonus. A mask of None shows the value alone, as normalizing does."""
    salaries = range(2_000_00, 12_000_00, STEP)
    right = 0
    for _ in range(trials):
        salary, bonus = random.choice(salaries), random.randrange(20_000_00)
        total = 12 * salary + bonus
        fits = [other for other in salaries if 0 <= total - 12 * other < 20_000_00]
        if mask_bits is not None:
            seen = [carry + random.getrandbits(mask_bits) for carry in carries(limbs((12, salary), (1, bonus)))]
            masks = lambda other: (a - b for a, b in zip(seen, carries(limbs((12, other), (1, total - 12 * other)))))
            fits = [other for other in fits if all(0 <= mask < 2**mask_bits for mask in masks(other))]
        right += 1 / len(fits)
    return right / trials


def tell_bonuses_from_salaries(workers):
    """How far the carries of a run's gross move when bonuses are paid as salary instead."""
    pays = [(random.randrange(2_000_00, 12_000_00), random.randrange(2_000_00)) for _ in range(workers)]
    apart = carries(limbs(*((1, cents) for pay in pays for cents in pay)))
    together = carries(limbs(*((1, sum(pay)) for pay in pays)))
    return [abs(a - b) for a, b in zip(apart, together)]


def guess_the_advances(borrowers):
    """An employer guesses the set of debts that a run repaid, each in $50 steps under a $1,000 limit."""
    debts = list(itertools.product(range(STEP, 1_000_01, STEP), repeat=borrowers))
    rates = []
    for view in (lambda each: limbs(*((1, 1_000_00 - debt) for debt in each)), sum):
        best = {}
        for (seen, _), count in Counter((view(each), tuple(sorted(each))) for each in debts).items():
            best[seen] = max(best.get(seen, 0), count)
        rates.append(sum(best.values()) / len(debts))
    return rates


for bits in (0, 8, 16, 24, None):
    print(f"salary guessed, mask of {bits} bits: {guess_a_salary(bits):.2%}")
for workers in (50, 2_000, 50_000):
    moves = tell_bonuses_from_salaries(workers)
    told = {bits: 1 - math.prod(max(0, 1 - move / 2**bits) for move in moves) for bits in (8, 16, 24, 32)}
    print(f"run of {workers}, told apart by mask bits:", {bits: f"{rate:.2g}" for bits, rate in told.items()})
for borrowers in (2, 3, 4):
    print("debts of {} guessed: {:.1%} from limbs, {:.1%} from the value".format(borrowers, *guess_the_advances(borrowers)))
