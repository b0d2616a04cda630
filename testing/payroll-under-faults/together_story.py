"""A year of one firm, in which every feature meets the others. Each figure is held against together_books.py."""

import random
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from together_books import CENT, DOLLAR, RATES, TAKEN, TOTALS, Books, Lines, Payment, Worker, figures, itemised, regular, show, total
from together_desk import Desk, micros

WATCHED = 4
PAGES = "https://pay.example"


def at_once(*tasks: Callable[[], Any]) -> None:
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda task: task(), tasks))


class Firm:
    # How it answers a pay review's Checks.
    consent = "--yes"

    def __init__(self, desk: Desk, seed: str, employer: str, tax_office: str, year: int, has_token: bool = True) -> None:
        self.desk, self.dice, self.books, self.has_token = desk, random.Random(seed), Books(year), has_token
        self.employers, self.tax_office, self.address = [employer], tax_office, ""
        self.approver: str | None = None
        # What the employers' keys have had beside withholdings.
        self.taken_out = 0
        # Whoever joins is one of these contract wallets, as long as they last.
        self.wallets: list[str] = []

    def people(self, count: int) -> list[str]:
        return [self.wallets.pop() for _ in range(count)] if count <= len(self.wallets) else self.desk.people(count)

    def do(self, line: str, who: str | None = None, code: int = 0) -> Any:
        return self.desk.do(f"{line} --payroll {self.address}", who or self.employers[-1], code)

    def change(self, line: str) -> Any:
        if not self.approver:
            return self.do(line)
        return self.desk.propose(line, self.address, self.employers[-1], self.approver)

    def expect(self, line: str, who: str | None = None, **wanted: Any) -> None:
        self.desk.compare(f"{line} of {self.address} by {who}", self.do(line, who), wanted)

    def cents(self, least: int, most: int) -> int:
        return self.dice.randint(least * 100, most * 100) * CENT

    def found(self, size: int, has_approver: bool) -> None:
        rates = " ".join(f"--{line} {rate / 100}" for line, rate in RATES.items())
        money = f"--federal-to {self.tax_office}" if self.has_token else "--books-only"
        self.address = self.desk.do(f"payroll create --name Acme --year {self.books.year} {rates} {money}", self.employers[0])["payroll"]
        self.deposit(self.cents(1_500_000, 2_000_000))
        if has_approver:
            self.set_officers(self.employers[0], self.wallets.pop() if self.wallets else self.desk.person())
        self.hire(size)

    def hire(self, size: int) -> None:
        """Two in three have no address, and no key until they claim."""
        own = iter(self.people(size // 3))
        keys = [next(own) if at % 3 == 2 else "" for at in range(size)]
        new = [Worker(f"N{at}", key, key, self.cents(2000, 5000), self.cents(300, 600)) for at, key in enumerate(keys)]
        self.roster("Name,Wallet,Salary,limit", {it: f"Person {it.number},{it.key},{show(it.salary)},{show(it.limit)}" for it in new})
        self.books.staff += new
        self.learn_accounts()

    def links(self) -> dict[str, Any]:
        """Those that are not claimed, by staff number."""
        return {it["staff_number"]: it for it in self.do(f"payroll links --pages {PAGES}")}

    def learn_accounts(self) -> None:
        links = self.links()
        self.desk.compare(f"the open links of {self.address}", sorted(links), sorted(it.number for it in self.books.staff if not it.key))
        for it in self.books.staff:
            it.account = it.account or links[it.number]["address"]

    def claim(self, *workers: Worker) -> None:
        links, waiting = self.links(), [it for it in workers if not it.key]
        for it, key in zip(waiting, self.people(len(waiting)), strict=True):
            it.key = key
        at_once(*(partial(self.desk.do, f"claim {links[it.number]['link']}", it.key) for it in waiting))

    def watched(self) -> list[Worker]:
        return [*self.books.staff[:WATCHED], self.books.staff[-1]]

    def set_officers(self, employer: str, approver: str | None) -> None:
        officers = f"--employer {employer}" + (f" --approver {approver}" if approver else "")
        new = [it for it in (employer, approver) if it and it != self.employers[-1]]
        consents = " ".join(f"--consent {self.do(f'payroll consent {officers}', it)}" for it in new)
        self.change(f"payroll officers {officers} {consents}")
        self.approver = approver
        self.employers += {employer} - set(self.employers)

    def deposit(self, amount: int) -> None:
        line = f"payroll fund {show(amount)} --reference in-{amount}"
        (self.do if self.has_token else self.change)(line)
        self.books.moved += amount

    def file(self, columns: str, rows: dict[Worker, str]) -> str:
        return self.desk.file([f"Employee ID,{columns}", *(f"{it.number},{row}" for it, row in rows.items())])

    def roster(self, columns: str, rows: dict[Worker, str]) -> None:
        self.change(f"payroll roster {self.file(columns, rows)} --yes")

    def working(self) -> list[Worker]:
        return [it for it in self.books.staff if it.is_employed]

    def pay(self, payday: str, date: str, who: list[Worker] | None = None, is_itemised: bool = False, is_held: bool = False) -> None:
        staff, is_ordinary = who or self.working(), "--off-cycle" not in payday
        lines: dict[Worker, Lines]
        if is_itemised:
            given = {it: {"net": self.cents(1000, 3000), **{line: self.cents(1, 300) for line in (*TAKEN, "reimbursement")}} for it in staff}
            lines = {it: itemised(given[it]) for it in staff}
            rows = {it: ",".join(map(show, [lines[it]["gross"], *given[it].values()])) for it in staff}
            file = self.file(",".join(["gross", *given[staff[0]]]), rows)
        else:
            bonuses = {it: self.cents(1, 400) for it in staff}
            file = self.file("bonus", {it: show(bonus) for it, bonus in bonuses.items()})
            lines = {it: regular(bonuses[it] + it.salary * is_ordinary) for it in staff}
        self.change(f"payroll pay {file} {payday} --pay-date {date} {self.consent}" + " --hold" * is_held)
        for it in staff:
            self.books.pay(it, payday, date, lines[it], is_ordinary or is_itemised)
        if not is_held:
            self.books.fund()

    def reverse(self, worker: Worker, payday: str) -> None:
        self.change(f"payroll reverse {worker.number} {payday}")
        self.books.reverse(worker, payday)

    def release(self) -> None:
        self.do("payroll release")
        self.books.fund()

    def advance(self, worker: Worker) -> None:
        amount = self.cents(10, 70)
        self.do(f"advance {show(amount)} --reference a{amount}", worker.key)
        worker.debt += amount
        worker.beside_pay += amount

    def spend(self, worker: Worker, amount: int | None = None) -> None:
        if self.has_token:
            amount = amount or self.cents(100, 300)
            self.do(f"token withdraw {show(amount)} --reference w{amount}", worker.key)
            worker.beside_pay -= amount

    def collect(self, worker: Worker) -> None:
        if self.has_token:
            self.do("collect", worker.key)

    def recover(self, worker: Worker) -> None:
        [spare] = self.people(1)
        self.do(f"recovery set {spare}", worker.key)
        self.do(f"recovery use {worker.key}", spare)
        worker.key = spare

    def tokens_of(self, key: str) -> int:
        shown = self.do("token balance", key)
        return micros(shown["balance"]) + micros(shown.get("uncollected") or "0")

    def check_payslip(self, payment: Payment) -> None:
        self.expect(f"payslip {payment.payday}", payment.worker.key, amounts=figures(payment.payslip()), is_due=payment.is_due)

    def check_worker(self, worker: Worker) -> None:
        own = self.books.of(worker)
        if own:
            self.check_payslip(own[-1])
            year = total([it.payslip() for it in own if it.year == own[-1].year])
            self.expect(f"payslip --year {own[-1].year}", worker.key, amounts=figures(year))
        if self.has_token:
            self.desk.compare(f"the tokens of {worker.number} in {self.address}", self.tokens_of(worker.key), self.books.tokens(worker))

    def check_totals(self, payday: str, who: str | None = None) -> None:
        parts = [it.lines for it in self.books.payments if it.payday == payday]
        self.expect(f"payroll totals {payday}", who, amounts=figures(total(parts), TOTALS), workers_paid=len(parts))

    def check(self) -> None:
        at_once(
            *(partial(self.check_worker, it) for it in self.watched()),
            partial(self.check_totals, self.books.payments[-1].payday),
            partial(self.expect, "payroll treasury", treasury=self.books.treasury()),
        )

    def check_outsiders(self, payday: str, worker: Worker) -> None:
        auditor = self.desk.person()
        self.do(f"payroll totals {payday}", auditor, 4)
        self.change(f"payroll grant-auditor {auditor} {payday}")
        self.check_totals(payday, auditor)
        self.change(f"payroll grant-tax {self.tax_office} {self.desk.file(['address', worker.account])}")
        year = total([it.lines for it in self.books.of(worker) if it.year == self.books.year])
        self.expect(f"payroll taxes {worker.account}", self.tax_office, **figures(year, ("gross", "federal", "state", "social")))
        self.do(f"payroll revoke {auditor}")
        for outsider in (auditor, worker.key):
            self.do(f"payroll totals {payday}", outsider, 4)
            self.do("payroll history", outsider, 4)

    def check_history(self, unlisted: int) -> None:
        history, quarters = self.do("payroll history"), dict[str, list[Lines]]()
        for it in self.books.payments:
            quarters.setdefault(f"{it.date[:4]}-Q{(int(it.date[5:7]) + 2) // 3}", []).append(it.lines)
        sums = {name: {"amounts": figures(total(parts), TOTALS), "payments": len(parts)} for name, parts in quarters.items()}
        self.desk.compare(f"the history of {self.address}", history, {"quarters": sums, "sums": {"change": self.books.treasury() - unlisted}})
        for entry in history["entries"]:
            self.desk.compare(entry["words"], sum(micros(it["debit"]) - micros(it["credit"]) for it in entry["journal"]), 0)

    def check_statements(self, year: int) -> None:
        rows = {it["address"].lower(): it for it in self.do(f"payroll statements --year {year}")}
        for worker in self.books.staff:
            parts = [it.lines for it in self.books.of(worker) if it.year == year]
            if parts:
                row = rows.get(worker.key.lower()) or rows.get(worker.account.lower())
                self.desk.compare(f"the statement of {worker.number} for {year}", row, figures(total(parts), TOTALS))

    def close(self, unlisted: int = 0) -> None:
        """Reads everything again, and takes the watched workers' money out."""
        watched = list(dict.fromkeys(self.watched()))
        at_once(
            *(partial(self.check_payslip, it) for it in self.books.payments if it.worker in watched),
            *(partial(self.check_statements, year) for year in {it.year for it in self.books.payments}),
            partial(self.check_history, unlisted),
        )
        if self.has_token:
            paid = total([it.lines for it in self.books.payments])
            self.desk.compare("the tax office's tokens", self.tokens_of(self.tax_office), paid["federal"])
            own = self.taken_out + sum(paid[line] for line in TAKEN[1:])
            self.desk.compare("the employers' tokens", sum(map(self.tokens_of, self.employers)), own)
            at_once(*(partial(self.spend, it, self.books.tokens(it)) for it in watched if self.books.tokens(it)))
        self.check()

    def go_on(self, year: int) -> None:
        """From March on. Nothing may be due."""
        ann, bo, cy, di = self.books.staff[:WATCHED]
        march, april, may, december = (f"--period {year}-{it}" for it in ("03", "04", "05", "12"))
        raised = {it: it.salary + self.cents(100, 500) for it in (ann, cy)}
        self.roster("Salary,Effective Date", {it: f"{show(salary)},{year}-04-01" for it, salary in raised.items()})
        at_once(partial(self.advance, ann), partial(self.advance, bo))
        self.pay(march, f"{year}-04-02", [it for it in self.working() if it is not cy], is_held=True)
        at_once(partial(self.collect, ann), partial(self.spend, bo))
        self.reverse(ann, march)
        self.pay(march, f"{year}-04-02", [ann], is_itemised=True, is_held=True)
        self.check()
        self.release()
        self.recover(bo)
        cys_former_salary = cy.salary
        for it, salary in raised.items():
            it.salary = salary
        self.advance(bo)
        at_once(partial(self.pay, april, f"{year}-04-30"), partial(self.collect, bo), partial(self.spend, cy))
        cy.salary = cys_former_salary
        self.pay(march, f"{year}-04-02", [cy])
        cy.salary = raised[cy]
        self.check()

        [new] = self.people(1)
        self.roster("Wallet", {di: new})
        di.is_employed = False
        self.books.staff.append(Worker(di.number, new, new, di.salary, di.limit))
        self.set_officers(self.people(1)[0], self.approver)
        self.advance(ann)
        self.pay(f"{april} --off-cycle spot", f"{year}-05-03", [ann, bo, cy])
        self.pay(may, f"{year}-07-01", is_itemised=True)
        self.check_outsiders(march, ann)
        if self.has_token:
            amount = self.cents(100, 900)
            self.change(f"payroll withdraw {show(amount)} --reference out")
            self.books.moved -= amount
            self.taken_out += amount
        self.check()

        at_once(partial(self.advance, ann), partial(self.advance, bo))
        self.change(f"payroll dismiss {ann.number}")
        ann.is_employed = False
        self.books.moved -= ann.debt
        self.change(f"payroll year {year + 1} --yes")
        self.books.year += 1
        self.pay(december, f"{year + 1}-01-07")


def new_firm(desk: Desk, seed: str, size: int, has_approver: bool, has_token: bool, wallets: Sequence[str] = ()) -> None:
    firm = Firm(desk, seed, desk.person(), desk.person(), 2027, has_token)
    firm.wallets = list(wallets)
    firm.found(size, has_approver)
    firm.claim(firm.books.staff[1])
    at_once(partial(firm.pay, "--period 2027-01", "2027-01-29"), partial(firm.claim, firm.books.staff[3]))
    firm.claim(*firm.watched())
    deposit = partial(firm.deposit, firm.cents(1, 999)) if has_token else lambda: None
    at_once(partial(firm.pay, "--period 2027-02", "2027-02-26"), deposit, partial(firm.spend, firm.books.staff[0]))
    firm.check()
    firm.go_on(2027)
    firm.close()


def frozen_firm(desk: Desk, seed: str, address: str) -> None:
    """Goes on from `in_the_middle_of_everything` of testing/frozen/making/second_story.py."""
    key = desk.adopt
    firm = Firm(desk, seed, key("boss"), key("taxman"), 2025)
    firm.address, books, february = address, firm.books, "--period 2025-02"
    ann = Worker("A", key("ann"), key("ann"), 4000 * DOLLAR, beside_pay=(300 - 700) * DOLLAR)
    bo = Worker("B", key("bo"), key("bo"), 3000 * DOLLAR, beside_pay=120 * DOLLAR)
    cy = Worker("C", key("cys-spare"), key("cy"), 2000 * DOLLAR)
    books.staff, books.moved, firm.taken_out = [ann, bo, cy], 94_000 * DOLLAR, 6000 * DOLLAR
    for it, bonus in {ann: 150, bo: 0, cy: 0}.items():
        books.pay(it, "--period 2025-01", "2025-01-31", regular(it.salary + bonus * DOLLAR), True)
    books.fund()
    ann.debt = 300 * DOLLAR
    for it, bonus in {ann: 0, bo: 75, cy: 0}.items():
        books.pay(it, february, "2025-02-28", regular(it.salary + bonus * DOLLAR), True)
    bo.debt = 120 * DOLLAR
    firm.check()
    firm.roster("Wallet", {it: it.account for it in books.staff})
    at_once(partial(firm.collect, bo), partial(firm.collect, cy))
    firm.reverse(ann, february)
    firm.pay(february, "2025-02-28", [ann], is_held=True)
    firm.check()
    firm.release()
    firm.check()
    firm.hire(2)
    firm.pay("--period 2025-02 --off-cycle welcome", "2025-03-01", books.staff[3:])
    firm.claim(*books.staff)
    firm.go_on(2025)
    # The history lacks what the earlier release deposited and paid out, and says so.
    firm.close(unlisted=99_000 * DOLLAR)
