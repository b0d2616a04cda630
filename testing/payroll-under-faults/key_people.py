"""A firm that takes and drops a second approver and changes its key, and whose workers lose theirs."""

import random
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from model import READS
from period_people import PeriodFirm
from token_people import TokenFirm

Json = dict[str, Any]
SPARES = 2


class KeyFirm(PeriodFirm):
    unapproved = {"create", "release", "revoke"}

    def __init__(self, office: Any, index: int) -> None:
        super().__init__(office, index)
        self.employers += [office.person() for _ in range(SPARES)]
        self.approvers = [office.person() for _ in range(2)]
        self.approver: str | None = None
        self.keys = {it: [it, *(office.person() for _ in range(SPARES))] for it in self.workers[2:5:2]}
        self.lost = dict.fromkeys(self.keys, 0)

    def begin(self) -> None:
        super().begin()
        if self.index % 2 == 0:
            self.set_officers(self.employer, self.approvers[0])

    def further_steps(self) -> dict[Callable[[], Any], float]:
        return {**super().further_steps(), self.change_approver: 5, self.hand_over: 6, self.skip_the_approver: 2}

    def do(self, verb: str, **args: Any) -> Any:
        if self.approver and verb not in READS | self.unapproved:
            args["proposal"] = str(self.office.dir / f"{next(self.office.numbers)}.json")
        return super().do(verb, **args)

    def goes_on(self, errand: Json, latest: list[Json]) -> bool:
        """The approver signs, declines, finds other amounts in its own file, or signs and then cancels."""
        if not any("waits for 0x" in it["err"] for it in latest):
            return True
        args, dice, is_repeat = errand["args"], self.choices, "approvals" in errand
        mood = "signs" if is_repeat else dice.choices(["signs", "declines", "has other amounts", "cancels"], [5, 1, 3, 2])[0]
        if mood == "declines" or errand.get("is_cancelled"):
            return False

        def approve(**other: Any) -> Any:
            own = {**args, **other, "of": errand["verb"], "is_other": bool(other), "is_repeat": is_repeat}
            return self.office.do(dice, self, self.approver, "approve", **own)

        if mood == "has other amounts" and "cents" in args:
            approve(cents=args["cents"] + 1)
        if mood == "has other amounts" and "bonuses" in args:
            approve(bonuses=self.new_file(args["bonuses"], is_itemised=True))
        errand.setdefault("approvals", []).append({"who": self.approver, "floor": self.office.witness.final})
        if approve() and mood == "cancels":
            canceller = dice.choice([self.employer, self.approver])
            errand["is_cancelled"] = bool(self.office.do(dice, self, canceller, "cancel", file=args["proposal"]))
        return True

    def set_officers(self, employer: str, approver: str | None) -> None:
        officers = {"employer": employer, "approver": approver}
        newcomers = [it for it in (employer, approver) if it and it != self.employer]
        consents = [self.office.do(self.choices, self, it, "consent", **officers) for it in newcomers]
        if all(consents) and self.do("officers", consents=[it["text"] for it in consents], **officers):
            self.employer, self.approver = employer, approver

    def change_approver(self) -> None:
        self.set_officers(self.employer, self.choices.choice([it for it in [None, *self.approvers] if it != self.approver]))

    def hand_over(self) -> None:
        former = self.employer
        for heir in self.employers[self.employers.index(former) + 1 :][:1]:
            self.set_officers(heir, self.choices.choice([None, self.approver]))
        if self.employer != former:
            self.office.do(self.choices, self, former, "salary", worker=self.an_active_one(), cents=900_001)
            self.do("staff")
            self.do("statements", year=self.year)

    def skip_the_approver(self) -> None:
        who = self.choices.choice([self.employer, *self.approvers])
        self.office.do(self.choices, self, who, "salary", worker=self.an_active_one(), cents=900_002)

    def as_worker(self, worker: str, verb: str, args: Json) -> tuple[str, str, Json]:
        return self.keys[worker][self.lost[worker]] if worker in self.keys else worker, verb, {**args, "account": worker}

    def for_worker(self, dice: random.Random, worker: str, verb: str, **args: object) -> Json | None:
        if worker in self.keys and self.lost[worker] < SPARES and self.run > 1 + 2 * self.lost[worker] and dice.random() < 0.3:
            self.lose_key(dice, worker)
        return super().for_worker(dice, worker, verb, **args)

    def lose_key(self, dice: random.Random, worker: str) -> None:
        key, spare = self.keys[worker][self.lost[worker] :][:2]

        def do(who: str, verb: str, **args: Any) -> Any:
            return self.office.do(dice, self, who, verb, account=worker, **args)

        do(spare, "recover", worker=worker)
        if not do(key, "name-recovery", spare=spare, **{"with-tokens": key != worker}):
            return
        do(dice.choice([self.employer, self.stranger]), "recover", worker=worker)
        if do(spare, "recover", worker=worker):
            self.lost[worker] += 1
            do(key, "advance", cents=1, reference="with a lost key")
            do(key, "name-recovery", spare=self.stranger)
            do(key, "payslip", run=0)
            do(spare, "sums", year=self.year)

    def read_the_books(self, runs: Iterable[int]) -> Iterator[Any]:
        yield from super().read_the_books(runs)
        yield self.choices, self, self.employer, "staff", {}
        yield self.choices, self, self.employer, "statements", {"year": self.year}
        yield from ((self.choices, self, *self.as_worker(it, "sums", {"year": self.year})) for it in self.workers)


class KeyTokenFirm(KeyFirm, TokenFirm):
    unapproved = KeyFirm.unapproved | {"fund"}

    def senders(self) -> list[str]:
        return [*self.holders, *(key for keys in self.keys.values() for key in keys)]

    def lose_key(self, dice: random.Random, worker: str) -> None:
        super().lose_key(dice, worker)
        for verb in ("collect", "balance"):
            TokenFirm.for_worker(self, dice, worker, verb)

    def read_the_books(self, runs: Iterable[int]) -> Iterator[Any]:
        yield from super().read_the_books(runs)
        yield from ((self.choices, self, it, "balance", {}) for keys in [self.employers, *self.keys.values()] for it in keys[1:])
