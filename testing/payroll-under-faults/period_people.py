"""The employer of a firm of this release. Its workers, outsiders and strangers are those of `people.Firm`."""

import datetime
import random
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import period_ledger
from model import WHOLE
from people import ACTIVE, Firm

File = dict[str, Any]


def day_of(run: int) -> str:
    return str(datetime.date(2026, 1, 1) + datetime.timedelta(run))


class PeriodFirm(Firm):
    largest_deposit = 10**9

    def __init__(self, office: Any, index: int) -> None:
        super().__init__(office, index)
        self.choices = self.dice("employer")
        self.periods: dict[int, dict[str, str]] = {}

    def do(self, verb: str, **args: Any) -> Any:
        return self.office.do(self.choices, self, self.employer, verb, **args)

    def rival(self, dice: random.Random) -> tuple[str, dict[str, Any]]:
        """A raise voids an approval that is on its way."""
        return "salary", {"worker": dice.choice(self.workers[1:]), "cents": dice.randint(800_000, 900_000)}

    def an_active_one(self) -> str:
        return self.choices.choice(self.workers[:ACTIVE])

    def new_rates(self) -> list[int]:
        return [self.choices.randint(1000, 2800), self.choices.randint(0, 900), 620, self.choices.randint(0, 600)]

    def new_file(self, workers: Iterable[str], is_itemised: bool) -> File:
        cents = self.choices.randint
        if is_itemised:
            return {it: [cents(1, 500_000), cents(0, 90_000), cents(0, 1) * cents(1, 9_999), cents(0, 9_999)] for it in workers}
        return {it: self.choices.choice([0, cents(1, 99_999), cents(1, 99_999)]) for it in workers}

    def new_run(self, workers: Iterable[str], is_off_cycle: bool = False) -> File:
        self.run += 1
        day = day_of(self.run)
        self.periods[self.run] = {"period": f"{day}..{day}", **({"off-cycle": f"extra-{self.run}"} if is_off_cycle else {})}
        self.files[self.run] = self.new_file(workers, self.choices.random() < 0.3)
        return self.files[self.run]

    def pay(self, file: File, run: int = 0, **args: Any) -> Any:
        return self.do("pay", run=run or self.run, bonuses=file, **self.periods[run or self.run], **args)

    def pay_all(self) -> None:
        self.pay(self.new_run(self.terms))

    def pay_off_cycle(self) -> None:
        self.pay(self.new_run(self.choices.sample(list(self.terms), 3), is_off_cycle=True))

    def pay_in_two_parts(self) -> None:
        file = self.new_run(self.terms)
        self.pay(dict(list(file.items())[:5]))
        self.pay(file, kill_after=self.choices.uniform(0.3, 6))
        self.pay(file)

    def pay_an_old_run(self) -> None:
        """With its own file, which pays nobody, or with another, which must be refused."""
        if self.files:
            run = self.choices.choice(list(self.files))
            self.pay(self.choices.choice([self.files[run], self.new_file(self.files[run], False)]), run)

    def correct_a_run(self) -> None:
        file, worker = self.new_run(self.terms), self.an_active_one()
        was_reversed = False
        if self.pay(file, hold=True) and worker in file:
            corrected = {**file, **self.new_file([worker], isinstance(file[worker], list))}
            self.do(self.choices.choice(["register", "totals"]), run=self.run)
            self.pay(corrected, hold=True)
            if was_reversed := bool(self.do("reverse", worker=worker, run=self.run)):
                self.files[self.run] = corrected
                self.pay(corrected, hold=self.choices.random() < 0.5)
        self.do("release")
        paid = self.an_active_one()
        self.do("reverse", worker=paid, run=self.run, payment=2 if was_reversed and paid == worker else None)

    def new_terms(self, workers: list[str]) -> dict[str, list[int]]:
        salaries = {it: self.choices.randint(150_000, 900_000) for it in workers}
        return {it: [salary, self.choices.randint(salary // 8, salary // 2)] for it, salary in salaries.items()}

    def hire(self, workers: list[str], **args: Any) -> None:
        terms = self.new_terms(workers)
        if self.do("hire", terms=terms, **args):
            self.terms.update(terms)
            self.dismissed -= set(terms)

    def hire_one(self) -> None:
        worker = self.choices.choice([it for it in self.workers if it not in self.terms] or self.workers)
        if worker in self.dismissed and self.choices.random() < 0.7:
            self.do("close-debt", worker=worker)
        self.hire([worker], rehire=self.choices.random() < 0.8)

    def dismiss(self) -> None:
        worker = self.an_active_one()
        if worker in self.terms and len(self.dismissed) < 2 and self.do("dismiss", worker=worker):
            del self.terms[worker]
            self.dismissed.add(worker)
            self.do("debt", worker=worker)

    def cut_terms(self) -> None:
        """A salary that falls under a debt has it repaid in instalments."""
        worker, salary = self.an_active_one(), self.choices.randint(5_000, 60_000)
        self.do("limit", worker=worker, cents=salary // 3)
        self.do("salary", worker=worker, cents=salary)

    def fund(self) -> None:
        reference = self.choices.choice(["", f"deposit {len(self.deposits)}", f"deposit {len(self.deposits)}"])
        cents = self.choices.randint(1, self.largest_deposit)
        self.deposits.append({"cents": cents, "reference": reference, "restart": self.choices.random() < 0.1})
        self.do("fund", **self.deposits[-1])

    def fund_again(self) -> None:
        deposit = self.choices.choice(self.deposits)
        self.do("fund", **{**deposit, "cents": deposit["cents"] + self.choices.choice([0, 0, 1])})

    def start_year(self) -> None:
        self.year += bool(self.do("year", year=self.year + 1))

    def founding(self) -> dict[str, Any]:
        return {"year": self.year, "rates": self.new_rates()}

    def further_steps(self) -> dict[Callable[[], Any], float]:
        return {}

    def begin(self) -> None:
        do, founding = self.do, self.founding()
        while not self.address and not self.office.closed.is_set():
            self.address = (do("create", **founding) or {}).get("payroll")
        do("create", **founding)
        self.fund()
        while not self.terms and not self.office.closed.is_set():
            self.hire(self.workers[1:])
        self.is_open.set()

    def employ(self) -> None:
        dice, do = self.choices, self.do
        self.begin()
        steps: dict[Callable[[], Any], float] = {
            self.pay_all: 5,
            self.pay_off_cycle: 2,
            self.pay_in_two_parts: 2,
            self.pay_an_old_run: 1.5,
            self.correct_a_run: 4,
            self.fund: 3,
            self.fund_again: 2,
            self.cut_terms: 1.5,
            self.dismiss: 1.5,
            self.hire_one: 2.5,
            self.start_year: 0.7,
            lambda: do("release"): 1,
            lambda: do("salary", worker=self.an_active_one(), cents=dice.randint(100_000, 900_000)): 2,
            lambda: do("limit", worker=self.an_active_one(), cents=dice.randint(0, 300_000)): 2,
            lambda: do("rates", rates=dice.choice([self.new_rates(), self.new_rates(), [WHOLE // 5] * 4])): 1,
            lambda: do("grant-auditor", reader=self.auditor, run=self.recent_run(dice)): 3,
            lambda: do("grant-tax", reader=self.taxman, workers=dice.sample(list(self.terms), 2), year=self.year): 1.5,
            lambda: do("revoke", reader=dice.choice([self.auditor, self.auditor, self.taxman])): 1.5,
            **self.further_steps(),
        }
        self.pay_all()
        for _ in self.turns(dice, 0.3):
            dice.choices(list(steps), list(steps.values()))[0]()

    def final_events(self, url: str, last: int) -> list[dict[str, Any]]:
        events = period_ledger.final_events(url, self.address, last)
        period_ledger.add_runs_and_shares(url, self.address, events)
        return events

    def read_the_books(self, runs: Iterable[int]) -> Iterator[Any]:
        yield from super().read_the_books(runs)
        yield from ((self.choices, self, self.employer, "register", {"run": run}) for run in runs)
