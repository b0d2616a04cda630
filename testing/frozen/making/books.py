"""A firm's books in plain integers. Every expected figure comes from here, and none from the program."""

from dataclasses import dataclass, field
from decimal import Decimal

WITHHELD = ("federal", "state", "social", "retirement")
TOTALS = ("gross", *WITHHELD, "net")
LINES = (*TOTALS, "repaid")

# Micro-dollars, by the name of a payslip's line.
Amounts = dict[str, int]


def micros(dollars: str) -> int:
    return int(Decimal(dollars) * 10**6)


def show(amount: int) -> str:
    """At least two decimals, and as many as are needed."""
    whole, fraction = divmod(amount, 10**6)
    return f"{whole}." + f"{fraction:06}".rstrip("0").ljust(2, "0")


def show_all(amounts: Amounts) -> dict[str, str]:
    return {line: show(amount) for line, amount in amounts.items()}


@dataclass
class Worker:
    salary: int
    limit: int
    balance: int = 0
    drawn: int = 0
    percent_owed: int = 0
    to_date: dict[int, Amounts] = field(default_factory=dict)
    bonuses: dict[int, int] = field(default_factory=dict)


@dataclass
class Run:
    totals: Amounts = field(default_factory=lambda: dict.fromkeys(TOTALS, 0))
    payslips: dict[str, dict[str, object]] = field(default_factory=dict)
    treasury: int = 0


@dataclass
class Books:
    year: int
    percents: dict[str, Decimal]
    treasury: int = 0
    staff: dict[str, Worker] = field(default_factory=dict)
    runs: dict[int, Run] = field(default_factory=dict)

    def split(self, gross: int) -> Amounts:
        withheld = {line: int(gross * self.percents[line] / 100) for line in WITHHELD}
        return {"gross": gross, **withheld, "net": gross - sum(withheld.values())}

    def advance(self, name: str, amount: int) -> None:
        worker = self.staff[name]
        worker.balance += amount
        worker.drawn += amount
        worker.percent_owed = 100

    def dismiss(self, name: str) -> None:
        self.treasury -= self.staff[name].drawn

    def repay(self, worker: Worker) -> int:
        """A pay repays as many whole percent of a debt as the net salary is of the limit."""
        if not worker.drawn:
            return 0
        percent = min(worker.percent_owed, 100 * self.split(worker.salary)["net"] // worker.limit)
        repaid = worker.drawn * percent // 100
        worker.percent_owed -= percent
        if not worker.percent_owed:
            worker.drawn = 0
        return repaid

    def pay(self, number: int, name: str, bonus: int) -> None:
        worker, run = self.staff[name], self.runs.setdefault(number, Run())
        earned, repaid = self.split(worker.salary + bonus), self.repay(worker)
        amounts = {**earned, "net": earned["net"] - repaid, "repaid": repaid}
        to_date = worker.to_date.setdefault(self.year, dict.fromkeys(LINES, 0))
        for line in LINES:
            to_date[line] += amounts[line]
        for line in TOTALS:
            run.totals[line] += earned[line]
        worker.bonuses[self.year] = worker.bonuses.get(self.year, 0) + bonus
        worker.balance += amounts["net"]
        self.treasury -= earned["gross"]
        run.treasury = self.treasury
        run.payslips[name] = {
            "run": number,
            "amounts": show_all(amounts),
            "year_to_date": show_all(to_date),
            "bonus_to_date": show(worker.bonuses[self.year]),
            "balance": show(worker.balance),
        }
