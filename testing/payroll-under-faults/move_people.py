"""A firm of the first release that moves while its workers borrow, keeps books for a while, and then gets a token."""

import random
import threading
from collections.abc import Iterable, Iterator
from typing import Any

import ledger
from people import ACTIVE
from period_people import PeriodFirm, day_of
from token_people import TokenFirm

Json = dict[str, Any]
# What a move does to the new firm, before that opens.
COPIES = {"RatesChanged", "YearStarted", "Hired", "SalaryChanged", "LimitChanged", "Dismissed", "TreasuryRestarted"}


class MovingFirm(TokenFirm):
    def __init__(self, office: Any, index: int) -> None:
        super().__init__(office, index)
        self.is_new, self.has_token = False, threading.Event()
        self.old_runs = range(0)

    def as_released(self, verb: str, **args: Any) -> Json | None:
        return self.office.as_released(self, self.employer, verb, **args)

    def prepare(self) -> None:
        """The first release's program leaves a paid run and a debt, and in every other firm a run that is half paid."""
        self.address = self.founded_as = (self.as_released("create", **PeriodFirm.founding(self)) or {})["payroll"]
        self.deposits = [{"cents": self.choices.randint(1, self.largest_deposit), "reference": "the first", "restart": False}]
        self.terms = self.new_terms(self.workers[1:])
        assert self.as_released("fund", **self.deposits[0]) and self.as_released("hire", terms=dict(self.terms))
        assert self.as_released("pay", **self.new_old_run())
        assert self.office.as_released(self, self.workers[1], "advance", cents=1_000, reference="before")
        if self.index % 2:
            self.as_released("pay", **self.new_old_run(), only=3)

    def for_worker(self, dice: random.Random, worker: str, verb: str, **args: Any) -> Json | None:
        if verb == "advance" and not self.is_new:
            return self.office.as_released(self, worker, verb, **args)
        return super().for_worker(dice, worker, verb, **args)

    def begin(self) -> None:
        """Each firm takes one detour, since all of them would outlast the faults."""
        self.is_open.set()
        if self.index % 2:
            self.do("move", **{"paid-until": day_of(self.run)})
            self.pay(self.files[self.run]) if self.index % 4 == 1 else self.do("abandon", run=self.run)
        if self.index % 4 == 0:
            self.dismiss()
        self.move()
        if self.index % 4 == 1:
            self.do("grant-tax", reader=self.taxman, workers=self.choices.sample(list(self.terms), 2), year=self.year)
        if self.index % 4 >= 2:
            self.do("fund", cents=self.largest_deposit, reference="for the books", restart=False)
            self.pay_all()
        self.adopt_token()

    def new_old_run(self) -> Json:
        self.new_run([])
        self.files[self.run] = self.new_file(self.terms, is_itemised=False)
        return {"run": self.run, "bonuses": self.files[self.run], **self.periods[self.run]}

    def repay_advances(self) -> None:
        if not self.do("pay", **self.new_old_run()):
            del self.files[self.run]
            self.run -= 1

    def move(self) -> None:
        self.do("move", **{"paid-until": day_of(self.run - 1)})
        while not (moved := self.do("move", **{"paid-until": day_of(self.run)})):
            if self.office.closed.is_set():
                return
            # The new firm has a copy of the older salary by now. The stand-in proves no cover, so this worker draws nothing.
            self.as_released("salary", worker=self.choices.choice(self.workers[ACTIVE:]), cents=self.choices.randint(900_001, 950_000))
            self.repay_advances()
        self.old_runs = range(1, self.run + 1)
        self.address, self.is_new = moved["payroll"], True
        self.do("staff")
        self.do("treasury")
        self.pay(self.files[self.run])
        day = day_of(self.run + 1)
        self.do("pay", at=self.founded_as, run=self.run + 1, bonuses=self.files[self.run], period=f"{day}..{day}")

    def adopt_token(self) -> None:
        """As the guide says for a firm whose workers always draw first."""
        limits = {it: self.terms[it][1] for it in self.workers[:ACTIVE] if it in self.terms}
        while not self.do("use-token", **self.backing()):
            if self.office.closed.is_set():
                return
            self.do("terms", limits=dict.fromkeys(limits, 0))
            self.pay_all()
        self.has_token.set()
        self.deposits = [{"cents": self.largest_deposit // 2, "reference": "the first money", "restart": False}]
        self.do("terms", limits=limits)
        self.do("fund", **self.deposits[0])

    def spend(self, who: str) -> None:
        while not self.has_token.wait(1):
            if self.office.closing.is_set():
                return
        super().spend(who)

    def final_events(self, url: str, last: int) -> list[Json]:
        old = [{**it, "is_old": True} for it in ledger.final_events(url, self.founded_as, last)]
        new = super().final_events(url, last) if self.is_new else []
        for event in new[: next((index for index, it in enumerate(new) if it["kind"] == "Moved"), 0)]:
            if event["kind"] in COPIES:
                event.update({"kind": "Copied", "as": event["kind"]})
        return sorted(old + new, key=lambda it: (it["block"], it["position"]))

    def read_the_books(self, runs: Iterable[int]) -> Iterator[Any]:
        yield from super().read_the_books(runs)
        yield from ((self.choices, self, self.employer, "totals", {"run": it, "at": self.founded_as}) for it in self.old_runs)
        yield self.choices, self, self.employer, "staff", {}
        yield self.choices, self, self.employer, "statements", {"year": 2027}
        yield from ((self.choices, self, it, "sums", {"year": 2027}) for it in self.workers)
