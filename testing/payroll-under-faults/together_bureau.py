"""A bureau's client, from an HR export without addresses through three paydays to a quarter's figures. It never gives `--yes`."""

import csv
import io
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from together_books import TOTALS, Worker, figures, total
from together_desk import Desk
from together_story import Firm, at_once

FIRST = ("Zoë", "José", "Mary Ann", "李", "Oluwaseun", "Siobhán", "D'Arcy", "Nguyễn", "Björn", "Priya")
LAST = ("O'Neil", "García López", "Smith, Jr.", "Müller", "van der Berg", "Okoro", "Kowalski", "Ben-Ami", "Tran", "Haddad")
SECOND = ("Abe", "Berg", "Costa", "Dubois", "Eze", "Fox", "Gill", "Horvat", "Ito", "Jung", "Khan")
HEADER = ("Employee ID", "First Name", "Last Name", "Department", "Email", "Job Title", "Hire Date", "Salary", "Status")
DATES = ("Effective Date", "Termination Date")
WATCHED = 7


class Client(Firm):
    consent = ""

    def __init__(self, desk: Desk, seed: str, format: str) -> None:
        employer, tax_office = desk.people(2)
        super().__init__(desk, seed, employer, tax_office, 2027)
        self.format = format

    def watched(self) -> list[Worker]:
        return [it for it in (*self.books.staff[:WATCHED], *self.books.staff[-2:]) if it.key]

    def people(self, count: int) -> list[str]:
        return self.desk.people(count, has_gas=False)

    def export(self, rows: list[list[str]]) -> str:
        """As an HR system or a spreadsheet saves it."""
        name, text = f"{next(self.desk.numbers)}.csv", io.StringIO()
        csv.writer(text, delimiter="\t" if self.format == "utf-16" else ",").writerows([["Employee roster"], [], *rows])
        self.desk.record["files"][name] = rows
        (self.desk.folder / name).write_bytes(text.getvalue().encode("utf-8" if self.format == "xlsx" else self.format))
        if self.format != "xlsx":
            return name
        profile = f"-env:UserInstallation=file://{self.desk.folder}/office-{name}"
        convert = ["soffice", profile, "--headless", "--infilter=CSV:44,34,76,1,,1033,false,true", "--convert-to", "xlsx", name]
        subprocess.run(convert, cwd=self.desk.folder, check=True, capture_output=True)
        return name.replace(".csv", ".xlsx")

    def line(self, it: Worker) -> list[str]:
        at = int(it.number)
        last = LAST[at // 10 % 10] + (f"-{SECOND[at // 100 % 11]}" if at >= 100 else "")
        return [it.number, FIRST[at % 10], last, "Sales", f"w{at}@acme.example", "Clerk", "2024-05-13", f"${it.salary / 10**6:,.2f}", "Active"]

    def newcomer(self, at: int) -> Worker:
        return Worker(str(at), "", "", self.cents(2000, 5000))

    def hire(self, size: int) -> None:
        self.books.staff = [self.newcomer(at + 1) for at in range(size)]
        self.deposit(size * self.cents(20_000, 21_000))
        line = f"payroll roster {self.export([list(HEADER), *map(self.line, self.books.staff)])} --ignore 'Hire Date'"
        self.change(line)
        self.learn_accounts()
        before = {number: {"link": it["link"]} for number, it in self.links().items()}
        self.change(line)
        self.desk.compare("the links after the same roster again", self.links(), before)
        self.desk.compare("different links", len({it["link"] for it in before.values()}), size)

    def try_link(self, link: str, key: str) -> int:
        code: int = self.desk.insist(f"claim {link} --key {self.desk.keys[key]}")["code"]
        return code

    def replace_link(self, worker: Worker) -> None:
        old, [thief] = self.links()[worker.number]["link"], self.people(1)
        self.change(f"payroll new-link {worker.number}")
        self.desk.compare("a replaced link", self.try_link(old, thief), 4)
        new = self.links()[worker.number]["link"]
        self.desk.compare("a link that was cut off", self.try_link(new[:-9], thief), 3)
        self.claim(worker)
        self.desk.compare("a link that was claimed", self.try_link(new, thief), 4)
        self.do(f"payroll new-link {worker.number}", code=4)
        self.do("payslip", thief, 4)

    def race_for_link(self, worker: Worker) -> None:
        link, keys = self.links()[worker.number]["link"], self.people(2)
        with ThreadPoolExecutor() as pool:
            codes = list(pool.map(partial(self.try_link, link), keys))
        self.desk.compare("two claims of one link", sorted(codes), [0, 4])
        worker.key = keys[codes.index(0)]
        self.do("payslip", keys[codes.index(4)], 4)

    def race_with_new_link(self, worker: Worker) -> None:
        """Exactly one of the two may be told that it has succeeded."""
        link, [key] = self.links()[worker.number]["link"], self.people(1)
        replace = f"payroll new-link {worker.number} --payroll {self.address} --key {self.desk.keys[self.employers[-1]]}"
        with ThreadPoolExecutor() as pool:
            claimed, replaced = pool.submit(self.try_link, link, key), pool.submit(self.desk.insist, replace)
        self.desk.compare("a claim beside a new link", sorted([claimed.result(), replaced.result()["code"]]), [0, 4])
        worker.key = key if claimed.result() == 0 else ""

    def start_over(self, worker: Worker) -> None:
        self.change(f"payroll new-link --start-over {worker.number}")
        worker.is_employed = False
        self.books.staff.append(Worker(worker.number, "", "", worker.salary))
        self.learn_accounts()

    def hand_over(self, waiting: Worker) -> None:
        """The former employer knows every open link."""
        old, former = self.links()[waiting.number]["link"], self.employers[-1]
        self.set_officers(self.desk.person(), self.approver)
        self.desk.compare("a link of the former employer's", self.try_link(old, former), 4)
        self.change("payroll new-link --unclaimed")

    def march_roster(self, raised: Worker, leaver: Worker) -> None:
        raised.salary += self.cents(100, 400)
        self.books.staff.append(self.newcomer(len(self.books.staff) + 1))
        dates = {raised: ["2027-03-01", ""], leaver: ["", "2027-02-28"]}
        rows = [self.line(it) + dates.get(it, ["", ""]) for it in self.working()]
        rows[self.working().index(leaver)][HEADER.index("Status")] = "Terminated"
        self.change(f"payroll roster {self.export([[*HEADER, *DATES], *rows])} --accept leavers")
        leaver.is_employed = False
        self.learn_accounts()

    def check_quarter(self) -> None:
        wanted: dict[str, Any] = {"amounts": figures(total([it.lines for it in self.books.payments]), TOTALS), "payments": len(self.books.payments)}
        self.expect("payroll history --period 2027-Q1", quarters={"2027-Q1": wanted})


def bureau_firm(desk: Desk, seed: str, size: int, at: int) -> None:
    firm = Client(desk, seed, ("xlsx", "utf-8-sig", "utf-16")[at % 3])
    has_approver = at % 4 == 1
    firm.found(size, has_approver)
    early, replaced, raced, rushed, reversed_, leaver, robbed = firm.books.staff[:WATCHED]
    firm.claim(early)
    firm.pay("--period 2027-01", "2027-01-29")
    at_once(partial(firm.replace_link, replaced), partial(firm.race_for_link, raced), partial(firm.claim, robbed))
    if not has_approver:
        firm.race_with_new_link(rushed)
    firm.check()

    february = "--period 2027-02"
    at_once(partial(firm.pay, february, "2027-02-26", is_itemised=True, is_held=True), partial(firm.claim, rushed))
    firm.reverse(reversed_, february)
    firm.claim(reversed_)
    firm.pay(february, "2027-02-26", [reversed_], is_itemised=True, is_held=True)
    firm.check()
    firm.release()

    firm.march_roster(replaced, leaver)
    firm.start_over(robbed)
    firm.pay("--period 2027-03", "2027-03-31")
    if at % 2:
        firm.hand_over(leaver)
    firm.claim(leaver, *firm.books.staff[-2:])
    firm.check_quarter()
    firm.close()
