"""Four firms as the second release leaves them, and what must be possible afterwards.

Each figure is worked out here from the commands' amounts. No two firms share a party, so they can go on side by side.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal
from typing import Any

from books import WITHHELD, Books, micros, show, show_all
from freezer import Site, detour

WITH_GAS = ("boss", "taxman", "landlord", "auditor", "baker", "cfo", "miller", "founder", "heir", "cys-spare", "fays-spare")
WITHOUT_GAS = ("ann", "bo", "cy", "di", "ed", "fay", "gus", "hal")
PERCENTS = dict(zip(WITHHELD, map(Decimal, ("22", "5", "6.2", "4")), strict=True))
REQUEST_FUNDING = b'"0xba5bf3dc'


def part(line: str, gross: int) -> int:
    """Micro-dollars of so many dollars."""
    return Books(2025, PERCENTS).split(micros(str(gross)))[line]


def dollars(whole: int, plus_micros: int = 0) -> str:
    return show(micros(str(whole)) + plus_micros)


def lines(gross: int, repaid: int | None = None) -> dict[str, str]:
    amounts = {line: part(line, gross) for line in ("gross", *WITHHELD, "net")}
    amounts |= dict.fromkeys(("garnishment", "deductions", "reimbursement"), 0)
    if repaid is not None:
        amounts |= {"repaid": micros(str(repaid)), "net": amounts["net"] - micros(str(repaid))}
    return show_all(amounts)


class Firm:
    def __init__(self, site: Site, employer: str, options: str = "") -> None:
        self.site, self.employer = site, employer
        self.sequel: list[dict[str, object]] = []
        rates = " ".join(f"--{line} {percent}" for line, percent in PERCENTS.items())
        created = site.veilpay(f"payroll create --key {employer}.key --year 2025 {rates} {options.format_map(site.addresses)}")
        self.address: str = created["payroll"]

    def line(self, command: str, party: str | None) -> str:
        return f"{command.format_map(self.site.addresses)} --payroll {self.address} --key {party or self.employer}.key"

    def do(self, command: str, party: str | None = None) -> Any:
        return self.site.veilpay(self.line(command, party))

    def expect(self, command: str, party: str | None = None, **figures: object) -> None:
        self.site.reads.append({"command": self.line(command, party), "exit": 0, "figures": figures})

    def later(self, command: str, party: str | None = None, code: int = 0, **figures: object) -> None:
        self.sequel.append({"command": self.line(command, party), "exit": code, "figures": figures})

    def once(self, command: str, party: str | None = None) -> None:
        """Its repeat, in the sequel, must count as done."""
        self.do(command, party)
        figures: dict[str, Any] = {"done_before": True} if command.startswith("token") else {"when": "before"}
        self.later(command, party, **figures)

    def file(self, name: str, columns: str, **rows: object) -> str:
        text = [f"address,{columns}", *(f"{self.site.addresses[worker.replace('_', '-')]},{row}" for worker, row in rows.items())]
        (self.site.folder / f"{self.employer}-{name}.csv").write_text("\n".join(text) + "\n")
        return f"{self.employer}-{name}.csv"

    def pay(self, period: str, **bonuses: int) -> str:
        return f"payroll pay {self.file(period, 'bonus', **bonuses)} --period {period} --yes"

    def cash_later(self, party: str, amount: str) -> None:
        """That is all that it has."""
        self.later(f"token withdraw {amount} --reference all", party)
        self.later("token balance", party, balance="0.00")


def in_the_middle_of_everything(site: Site) -> Firm:
    """A held run, a waiting withdrawal, an open advance, collected and uncollected pay, and a recovered worker."""
    firm = Firm(site, "boss", "--name Acme --federal-to {taxman}")
    firm.once("payroll fund 100000 --reference first")
    firm.do("payroll hire --yes " + firm.file("staff", "name,salary,limit", ann="Ann Lee,4000,500", bo="Bo Oak,3000,200", cy="Cy Elm,2000,"))
    january = firm.pay("2025-01", ann=150, bo=0, cy=0)
    firm.do(january)
    firm.once("token send 700 --to {landlord} --reference rent", "ann")
    firm.do("recovery set {cys-spare}", "cy")
    firm.do("recovery use {cy}", "cys-spare")
    firm.do("payroll grant-auditor {auditor} --period 2025-01")
    firm.once("advance 300 --reference car", "ann")
    firm.once("payroll withdraw 1000 --reference paid-out")
    with detour(site, lambda call: REQUEST_FUNDING not in call) as options, suppress(subprocess.CalledProcessError):
        firm.do(f"payroll withdraw 5000 --reference waiting {options}")
    firm.do(firm.pay("2025-02", ann=0, bo=75, cy=0) + " --hold")
    firm.once("advance 120 --reference bike", "bo")

    left = 100_000 - 9150 - 1000 - 5000 - 9075
    firm.expect("payroll treasury", treasury=dollars(left), set_aside="700.00")
    firm.expect("token balance", balance=dollars(1000, sum(part(line, 9150) for line in WITHHELD[1:])))
    firm.expect("token balance", "taxman", balance=show(part("federal", 9150)))
    firm.expect("token balance", "landlord", balance="700.00")
    firm.expect("token balance", "ann", balance=dollars(300 - 700, part("net", 4150)))
    firm.expect("token balance", "bo", balance="120.00", uncollected=show(part("net", 3000)))
    for party in ("boss", "auditor"):
        firm.expect("payroll totals --period 2025-01", party, amounts=lines(9150), workers_paid=3, is_due=False)
    firm.expect("payroll totals --period 2025-02", amounts=lines(9075), workers_paid=3, is_due=True)
    firm.expect("payslip --period 2025-01", "ann", amounts=lines(4150, 0), is_due=False, names={"firm": "Acme", "worker": "Ann Lee"})
    firm.expect("payslip", "ann", amounts=lines(4000, 300), year_to_date=lines(8150, 300), is_due=True)
    firm.expect("payslip", "cys-spare", amounts=lines(2000, 0), year_to_date=lines(4000, 0))

    firm.later("payroll release")
    firm.later("payroll withdraw 5000 --reference waiting")
    firm.later(january, now=0, before=3)
    firm.later(firm.pay("2025-03", ann=0, bo=0, cy=25), now=3)
    firm.later("payslip", "bo", amounts=lines(3000, 120), year_to_date=lines(9075, 120), is_due=False)
    firm.later("payslip --period 2025-01", "cys-spare", amounts=lines(2000, 0))
    firm.later(f"payroll withdraw {left - 9025 - 700} --reference rest")
    firm.later("payroll treasury", treasury="700.00", set_aside="700.00")
    gross = 9150 + 9075 + 9025
    firm.cash_later("boss", dollars(100_000 - gross - 700, sum(part(line, gross) for line in WITHHELD[1:])))
    firm.cash_later("taxman", show(part("federal", gross)))
    firm.cash_later("landlord", "700")
    firm.cash_later("ann", dollars(-700, part("net", 12_150)))
    firm.cash_later("bo", show(part("net", 9075)))
    firm.cash_later("cys-spare", show(part("net", 6025)))
    return firm


def with_an_approver(site: Site) -> Firm:
    firm = Firm(site, "baker", "--name Crumb")
    firm.once("payroll fund 20000 --reference first")
    firm.do("payroll hire --yes " + firm.file("staff", "salary", di=2500))
    officers = "--employer {baker} --approver {cfo}"
    firm.do(f"payroll officers {officers} --consent " + firm.do(f"payroll consent {officers}", "cfo"))
    firm.once("payroll fund 500 --reference the-approvers", "cfo")
    january = firm.pay("2025-01", di=10) + " --proposal january.json"
    with suppress(subprocess.CalledProcessError):
        firm.do(january)
    firm.do(january, "cfo")
    firm.do(january)

    firm.expect("payroll show", approver=site.addresses["cfo"].lower(), has_payments_due=False)
    firm.expect("payroll treasury", treasury=dollars(20_500 - 2510))
    february = firm.pay("2025-02", di=0) + " --proposal february.json"
    for party, code in (("baker", 5), ("cfo", 0), ("baker", 0)):
        firm.later(february, party, code)
    firm.later("payroll treasury", treasury=dollars(20_500 - 5010))
    firm.cash_later("di", show(part("net", 5010)))
    return firm


def moved(site: Site) -> Firm:
    """It keeps books only."""
    firm = Firm(site, "miller", "--first-release")
    firm.do("payroll fund 30000 --reference before-the-move")
    firm.do("payroll hire --yes " + firm.file("staff", "salary", ed=3500, gus=1500))
    firm.do(firm.pay("2025-01", ed=40, gus=0) + " --run 1")
    firm.expect("payslip", "ed", run=1, balance=show(part("net", 3540)))
    firm.address = firm.do("payroll move --paid-until 2025-01-31 --name Mill")["payroll"]
    firm.once("payroll fund 1000 --reference after-the-move")
    firm.do(firm.pay("2025-02", ed=0, gus=5))

    firm.expect("payroll treasury", treasury=dollars(31_000 - 5040 - 5005))
    firm.expect("payslip", "ed", amounts=lines(3500, 0), year_to_date=lines(7040, 0))
    firm.later(firm.pay("2025-03", ed=15, gus=0), now=2)
    firm.later("payroll treasury", treasury=dollars(31_000 - 5040 - 5005 - 5015))
    firm.later("payslip --year 2025", "ed", amounts=lines(10_555, 0))
    return firm


def handed_over(site: Site) -> Firm:
    """Fay had collected her pay before her spare key took over."""
    firm = Firm(site, "founder", "--name Forge")
    firm.do("payroll fund 40000 --reference first")
    firm.do("payroll hire --yes " + firm.file("staff", "salary", fay=5000, hal=1000))
    firm.do(firm.pay("2025-01", fay=0, hal=30))
    firm.do("collect", "fay")
    firm.do("recovery set {fays-spare}", "fay")
    firm.do("recovery use {fay}", "fays-spare")
    firm.do("payroll officers --employer {heir} --consent " + firm.do("payroll consent --employer {heir}", "heir"))
    firm.employer = "heir"

    firm.expect("payroll treasury", treasury=dollars(40_000 - 6030))
    firm.later("payroll totals --period 2025-01", amounts=lines(6030))
    firm.later(firm.pay("2025-02", fay=0, hal=0), now=2)
    firm.later(f"payroll withdraw {40_000 - 12_030} --reference rest")
    firm.cash_later("heir", dollars(40_000 - 12_030 + 6000, -part("net", 6000)))
    firm.cash_later("founder", dollars(6030, -part("net", 6030)))
    firm.cash_later("hal", show(part("net", 2030)))
    return firm


def play(site: Site) -> dict[str, Any]:
    site.addresses = {name: site.veilpay(f"keygen {name}.key")["address"] for name in WITH_GAS + WITHOUT_GAS}
    site.veilpay("fund " + " ".join(site.addresses[name] for name in WITH_GAS))
    with ThreadPoolExecutor() as pool:
        firms = list(pool.map(lambda story: story(site), (in_the_middle_of_everything, with_an_approver, moved, handed_over)))
    return {"firms": {it.employer: it.address for it in firms}, "reads": site.reads, "sequels": [it.sequel for it in firms]}
