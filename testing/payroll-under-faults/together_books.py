"""One firm's books in plain micro-dollars, for together.py."""

from collections import Counter
from dataclasses import dataclass, field
from decimal import Decimal

RATES = {"federal": 2200, "state": 500, "social": 620, "retirement": 400}
TAKEN = (*RATES, "garnishment", "deductions")
TOTALS = ("gross", *TAKEN, "reimbursement", "net")
CENT, DOLLAR = 10**4, 10**6

Lines = Counter[str]


def show(micros: int) -> str:
    return f"{Decimal(micros) / DOLLAR:f}"


def figures(lines: Lines, names: tuple[str, ...] = (*TOTALS, "repaid")) -> dict[str, int]:
    return {name: lines[name] for name in names}


def regular(gross: int) -> Lines:
    withheld = {line: gross * rate // 10_000 for line, rate in RATES.items()}
    return Counter(gross=gross, net=gross - sum(withheld.values()), **withheld)


def itemised(given: dict[str, int]) -> Lines:
    gross = given["net"] + sum(given[line] for line in TAKEN)
    return Counter({**given, "gross": gross, "net": given["net"] + given["reimbursement"]})


def total(parts: list[Lines]) -> Lines:
    return sum(parts, Counter())


@dataclass(eq=False)
class Worker:
    number: str
    key: str
    account: str
    salary: int
    limit: int = 0
    debt: int = 0
    # Advances, less what it has sent or withdrawn.
    beside_pay: int = 0
    is_employed: bool = True


@dataclass(eq=False)
class Payment:
    worker: Worker
    payday: str
    year: int
    date: str
    # Before the repayment.
    lines: Lines
    repaid: int = 0
    is_due: bool = True

    def payslip(self) -> Lines:
        return Counter({**self.lines, "net": self.lines["net"] - self.repaid, "repaid": self.repaid})


@dataclass
class Books:
    year: int
    # Deposits, less withdrawals and dismissed workers' debts.
    moved: int = 0
    staff: list[Worker] = field(default_factory=list)
    payments: list[Payment] = field(default_factory=list)

    def pay(self, worker: Worker, payday: str, date: str, lines: Lines, repays: bool) -> None:
        repaid = worker.debt if repays else 0
        worker.debt -= repaid
        self.payments.append(Payment(worker, payday, self.year, date, lines, repaid))

    def reverse(self, worker: Worker, payday: str) -> None:
        [payment] = (it for it in self.of(worker) if it.payday == payday)
        worker.debt += payment.repaid
        self.payments.remove(payment)

    def fund(self) -> None:
        for payment in self.payments:
            payment.is_due = False

    def of(self, worker: Worker) -> list[Payment]:
        return [it for it in self.payments if it.worker is worker]

    def treasury(self) -> int:
        return self.moved - sum(it.lines["gross"] + it.lines["reimbursement"] for it in self.payments)

    def tokens(self, worker: Worker) -> int:
        return worker.beside_pay + sum(it.payslip()["net"] for it in self.of(worker) if not it.is_due)
