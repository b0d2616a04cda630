"""What happens on each frozen network. Every step is both given to the program and entered in the books."""

import subprocess
import threading
from decimal import Decimal
from typing import Any

from books import WITHHELD, Books, Worker, micros, show, show_all
from freezer import Site, detour

PARTIES = ("boss", "baker", "ann", "bo", "cy", "di", "ed", "auditor", "former-auditor", "taxman")
REFUSED = 4
UNFINISHED = {"ed": "12.34", "ann": "56.78", "di": "0"}


class Firm:
    def __init__(self, site: Site, employer: str, year: int, percents: str) -> None:
        self.site, self.employer, self.books = site, employer, Books(year, {})
        created = site.veilpay(f"payroll create --key {employer}.key --year {year} {self.set_rates(percents)}")
        self.address: str = created["payroll"]

    def set_rates(self, percents: str) -> str:
        self.books.percents = dict(zip(WITHHELD, map(Decimal, percents.split()), strict=True))
        return " ".join(f"--{line} {percent}" for line, percent in self.books.percents.items())

    def line(self, command: str, party: str | None) -> str:
        return f"{command.format_map(self.site.addresses)} --payroll {self.address} --key {party or self.employer}.key"

    def do(self, command: str, party: str | None = None) -> None:
        self.site.veilpay(self.line(command, party))

    def expect(self, command: str, party: str | None = None, **figures: object) -> None:
        self.site.reads.append({"command": self.line(command, party), "exit": 0, "figures": figures})

    def expect_refusal(self, command: str, party: str) -> None:
        self.site.reads.append({"command": self.line(command, party), "exit": REFUSED, "figures": {}})

    def write(self, name: str, columns: str, rows: dict[str, str]) -> str:
        lines = [f"address,{columns}", *(f"{self.site.addresses[worker]},{row}" for worker, row in rows.items())]
        (self.site.folder / f"{self.employer}-{name}.csv").write_text("\n".join(lines) + "\n")
        return f"{self.employer}-{name}.csv"

    def fund(self, dollars: str) -> None:
        self.do(f"payroll fund {dollars}")
        self.books.treasury += micros(dollars)

    def hire(self, **terms: str) -> None:
        self.do(f"payroll hire {self.write('staff', 'salary,limit', terms)}")
        for name, row in terms.items():
            salary, limit = row.split(",")
            self.books.staff[name] = Worker(micros(salary), micros(limit or "0"))

    def pay(self, run: int, options: str, **bonuses: str) -> None:
        self.do(f"payroll pay {self.write(f'run-{run}', 'bonus', bonuses)} --run {run} {options}")
        for name, bonus in bonuses.items():
            self.books.pay(run, name, micros(bonus))

    def pay_only_one(self, run: int, **bonuses: str) -> None:
        """Pays through a link that lets one transaction by. It may be any worker's."""
        ticket = threading.Semaphore(1)
        with detour(self.site, lambda call: b"eth_sendRawTransaction" not in call or ticket.acquire(blocking=False)) as options:
            try:
                self.pay(run, f"--batch 1 {options}", **bonuses)
            except subprocess.CalledProcessError:
                [name] = (name for name in bonuses if self.has_payslip(run, name))
                self.books.pay(run, name, micros(bonuses[name]))

    def has_payslip(self, run: int, name: str) -> bool:
        try:
            self.do(f"payslip --run {run}", name)
        except subprocess.CalledProcessError:
            return False
        return True

    def advance(self, name: str, dollars: str) -> None:
        self.do(f"advance {dollars}", name)
        self.books.advance(name, micros(dollars))

    def expect_totals(self, number: int, party: str | None = None) -> None:
        run = self.books.runs[number]
        figures = {"amounts": show_all(run.totals), "treasury": show(run.treasury), "workers_paid": len(run.payslips)}
        self.expect(f"payroll totals --run {number}", party, **figures)

    def expect_books(self, unpaid: int) -> None:
        self.expect("payroll treasury", treasury=show(self.books.treasury))
        rates = {line: str(percent) for line, percent in self.books.percents.items()}
        self.expect("payroll show", None, year=self.books.year, latest_run=max(self.books.runs), unpaid_in_latest_run=unpaid, **rates)
        for number, run in self.books.runs.items():
            self.expect_totals(number)
            for name, payslip in run.payslips.items():
                self.expect(f"payslip --run {number}", name, **payslip)


def play_two_years(site: Site) -> Firm:
    """Ann ends with an open debt, Bo with one that is partly repaid, and Cy is dismissed with one."""
    firm = Firm(site, "boss", 2024, "22 5 6.2 4")
    books = firm.books
    firm.fund("250000")
    firm.hire(ann="4200.00,500", bo="3000.01,1800", cy="2750.55,900", di="12345.67,")
    firm.pay(1, "", ann="150.00", bo="0", cy="0.01", di="999.99")
    firm.advance("ann", "120.50")
    firm.pay(2, "--period 2024-12", ann="0", bo="75.25", cy="10", di="0")
    firm.do("payroll grant-auditor {auditor} --run 2")
    firm.do("payroll grant-auditor {former-auditor} --run 1")
    firm.do("payroll grant-tax {taxman} boss-staff.csv")
    firm.do("payroll year 2025")
    books.year = 2025
    firm.do(f"payroll rates {firm.set_rates('24 4.95 6.2 3')}")
    firm.do("payroll revoke {former-auditor}")
    firm.fund("1000.99")
    firm.advance("bo", "1700.33")
    # The debt stays one that was drawn under the old limit.
    firm.do("payroll limit {bo} 100")
    firm.do("payroll salary {bo} 1000")
    books.staff["bo"].salary = micros("1000")
    firm.pay(3, "--period 2025-01", ann="33.33", bo="1", cy="0", di="5000")
    firm.advance("cy", "444.44")
    firm.do("payroll dismiss {cy}")
    books.dismiss("cy")
    firm.expect("payroll debt {cy}", owed=show(books.staff["cy"].drawn))
    firm.pay(4, "--period 2025-02", ann="7", bo="0", di="0.10")
    firm.advance("ann", "300")

    firm.expect_books(unpaid=0)
    firm.expect("advance", "ann", headroom=show(books.staff["ann"].limit - books.staff["ann"].drawn))
    firm.expect_totals(2, "auditor")
    firm.expect_refusal("payroll totals --run 3", "auditor")
    firm.expect_refusal("payroll totals --run 1", "former-auditor")
    firm.expect_refusal("payroll taxes {ann} --year 2025", "taxman")
    for name, worker in books.staff.items():
        taxes = {line: show(worker.to_date[2024][line]) for line in ("gross", "federal", "state", "social")}
        firm.expect(f"payroll taxes {{{name}}} --year 2024", "taxman", **taxes)
    return firm


def play_an_unfinished_run(site: Site) -> Firm:
    """A firm that names no periods."""
    firm = Firm(site, "baker", 2025, "10 0 7.65 0")
    firm.fund("20000")
    firm.hire(ed="1999.99,", ann="640,", di="800.80,")
    firm.pay(1, "", ed="5", ann="0", di="0")
    firm.pay_only_one(2, **UNFINISHED)
    firm.expect_books(unpaid=2)
    return firm


def expect_the_sequel(firm: Firm, run: int, **bonuses: str) -> None:
    """What a later release must show once it has paid the rest of `run`. Nothing is sent."""
    for name, bonus in bonuses.items():
        firm.books.pay(run, name, micros(bonus))
        firm.expect(f"payslip --run {run}", name, **firm.books.runs[run].payslips[name])
    firm.expect_totals(run)


def play(site: Site) -> dict[str, Any]:
    site.addresses = {name: site.veilpay(f"keygen {name}.key")["address"] for name in PARTIES}
    site.veilpay("fund " + " ".join(site.addresses.values()))
    first, second = play_two_years(site), play_an_unfinished_run(site)
    reads, site.reads = site.reads, []
    march = {"ann": "0", "bo": "20", "di": "0"}
    first.write("run-5", "bonus", march)
    expect_the_sequel(first, 5, **march)
    expect_the_sequel(second, 2, **{name: bonus for name, bonus in UNFINISHED.items() if name not in second.books.runs[2].payslips})
    return {"firms": {"boss": first.address, "baker": second.address}, "reads": reads, "sequel": site.reads}
