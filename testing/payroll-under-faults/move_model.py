"""The books of a firm before its move, after it, and once it has a token.

What a move copies is not taken from the ledger. The new firm must have the old one's staff, terms, rates, year and treasury.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from model import WHOLE, Books, Worker
from period_model import Json, PeriodBooks, before_repayment, for_employer, lines
from token_model import PAYEES, TokenBooks


@dataclass
class LeavingBooks(Books):
    limits: dict[str, int] = field(default_factory=dict)  # As the employer last set them, and not the move.
    leavers: set[str] = field(default_factory=set)  # Those whom the move has dismissed.
    copies: dict[str, dict[str, str]] = field(default_factory=dict)  # The handles of each worker's terms in the new firm.
    last_day: str = ""

    def claims(self) -> int:
        return 0

    def forbids(self, errand: Json) -> str | None:
        verb, args = errand["verb"], errand["args"]
        if verb == "pay" and args["run"] not in self.runs and not errand.get("is_as_released"):
            if not any(self.workers[it].is_employed and self.workers[it].drawn for it in args["bonuses"]):
                return "the run would repay no advance"
        if verb == "pay" and "period" in args:
            # Y6: an abandoned run that has named another day cannot have paid for this one.
            others = {period for name, period in self.periods.items() if name != args["period"]}
            despite = [number for number, it in self.runs.items() if it.is_abandoned and it.period in others]
            errand = {**errand, "args": {**args, "despite": despite}}
        if verb != "move":
            return super().forbids(errand)
        if any(it.is_unfinished() for it in self.runs.values()):
            return "a run is unfinished"
        return "a later day was paid" if self.last_day > errand["args"]["paid-until"] else None

    def may_refuse(self, errand: Json) -> bool:
        has_debtors = any(it.is_employed and it.drawn for it in self.workers.values())
        return bool(super().may_refuse(errand)) or (errand["verb"] == "move" and has_debtors)

    def shows_done(self, errand: Json) -> bool:
        return errand["verb"] != "move" and bool(super().shows_done(errand))

    def apply(self, event: Json, errand: Json) -> Iterator[str]:
        is_move, address = errand["verb"] == "move", event.get("worker", "")
        if event["kind"] == "Copied":
            names = {"Hired": ["salary", "limit"], "SalaryChanged": ["salary"], "LimitChanged": ["limit"]}.get(event["as"], [])
            self.copies.setdefault(address, {}).update(zip(names, event.get("terms", []), strict=True))
            return
        if not event.get("is_old"):
            yield "the new firm had not opened"
            return
        if is_move and event["kind"] == "Dismissed":
            self.leavers.add(address)
            if self.workers[address].drawn:
                yield "that shows the employer an advance"
        yield from super().apply(event, {**errand, "args": {"cents": 0}} if is_move else errand)
        if event["kind"] in ("Hired", "LimitChanged") and not is_move:
            self.limits[address] = self.workers[address].limit
        if event["kind"] == "Paid":
            self.last_day = max(self.last_day, errand["args"]["period"].partition("..")[2])

    def turned_by(self, event: Json) -> Books:
        return MovedBooks(self.employer, self.rates, self.year, self.treasury, old=self) if event["kind"] == "Moved" else self


@dataclass
class MovedBooks(PeriodBooks):
    old: LeavingBooks = field(default_factory=lambda: LeavingBooks(""))
    old_address: str = ""
    paid_until: str = ""
    paid_here: set[tuple[str, int]] = field(default_factory=set)  # Each worker with each year.

    def claims(self) -> int:
        return 0

    def is_for_old(self, errand: Json) -> bool:
        """A run from before the move can be granted at either address."""
        if errand["verb"] == "grant-auditor" and errand["args"]["run"] in self.old.runs:
            return True
        return errand.get("at") == self.old_address and errand["verb"] != "move"

    def was_paid_before(self, address: str, year: int) -> bool:
        return year in self.old.workers.get(address, Worker()).years

    @staticmethod
    def one_by_one(errand: Json) -> dict[str, Json]:
        limits = errand["args"]["limits"].items()
        return {it: {**errand, "verb": "limit", "args": {"worker": it, "cents": cents}} for it, cents in limits}

    def forbids(self, errand: Json) -> str | None:
        verb, args = errand["verb"], errand["args"]
        if self.is_for_old(errand):
            return "the firm has moved" if verb == "pay" else self.old.forbids(errand)
        if verb == "move":
            return None if self.shows_done(errand) else "the firm has moved with another day"
        if verb == "terms":
            return next(filter(None, map(self.forbids, self.one_by_one(errand).values())), None)
        if verb == "pay" and not args.get("off-cycle") and args["period"].partition("..")[0] <= self.paid_until:
            return "the old firm paid for that day"
        if verb == "hire" and not args.get("rehire") and any(it in self.old.workers and it not in self.workers for it in args["terms"]):
            return "the worker was dismissed before the move"
        if verb == "close-debt" and args["worker"] not in self.workers:
            return "the worker had left before the move"
        if verb == "use-token" and not self.shows_done(errand):
            if len(self.parts) > self.released:
                return "payments are due"
            return "one of the staff owes an advance" if any(it.is_employed and it.drawn for it in self.workers.values()) else None
        return super().forbids(errand)

    def shows_done(self, errand: Json) -> bool:
        verb, args = errand["verb"], errand["args"]
        if self.is_for_old(errand):
            return self.old.shows_done(errand)
        if verb == "move":
            return bool(args["paid-until"] == self.paid_until)
        if verb == "terms":
            return all(map(self.shows_done, self.one_by_one(errand).values()))
        if verb == "use-token":
            return isinstance(self, TokenBooks)
        if verb == "grant-tax":
            grants = [(args["reader"], it, args["year"]) for it in args["workers"]]
            in_old = all(it in self.old.disclosed for it in grants if self.was_paid_before(*it[1:]))
            return in_old and all(it in self.disclosed for it in grants if it[1:] in self.paid_here or not self.was_paid_before(*it[1:]))
        return super().shows_done(errand) and (verb != "revoke" or self.old.shows_done(errand))

    def apply_chore(self, event: Json) -> bool:
        return bool(self.old.apply_chore(event) if event.get("is_old") else super().apply_chore(event))

    def apply(self, event: Json, errand: Json) -> Iterator[str]:
        if event["kind"] == "Moved":
            yield from self.take_over(errand)
        elif event.get("is_old"):
            if event["kind"] not in ("AuditorGranted", "TaxAuthorityGranted", "AccessRevoked"):
                yield "the old firm was closed"
            yield from self.old.apply(event, errand)
        elif errand["verb"] == "move":
            yield "the move had ended"
        else:
            if event["kind"] == "Hired":
                self.enrol(event["worker"])
            yield from super().apply(event, self.one_by_one(errand)[event["worker"]] if errand["verb"] == "terms" else errand)
            if event["kind"] == "Paid":
                self.paid_here.add((event["worker"], self.year))

    def take_over(self, errand: Json) -> Iterator[str]:
        self.old_address, self.paid_until = errand["at"], errand["args"]["paid-until"]
        # Without a reference, an advance is a new one here.
        for key, use in self.old.references.items():
            _, verb, _, reference = key
            if verb == "fund" or isinstance(reference, str):
                self.references[key] = use
        staying = {address for address, it in self.old.workers.items() if it.is_employed}
        if staying:
            yield "the old firm could still pay"
        for address in self.old.leavers | staying:
            worker = self.enrol(address)
            worker.salary, worker.limit, worker.is_employed = self.old.workers[address].salary, self.old.limits[address], True

    def years_before(self, address: str) -> dict[int, list[int]]:
        """The first release has no garnishment, deduction or reimbursement."""
        return {year: [*it[:5], 0, 0, 0, *it[5:]] for year, it in self.old.workers.get(address, Worker()).years.items()}

    def enrol(self, address: str) -> Worker:
        """A year to date has both firms' pay."""
        return self.workers.setdefault(address, Worker(handles=dict(self.old.copies.get(address, {})), years=self.years_before(address)))

    def turned_by(self, event: Json) -> Books:
        return AdoptedBooks(**vars(self)) if event["kind"] == "TokenAdopted" else self

    def answer(self, errand: Json) -> list[Json] | None:
        verb, args, who = errand["verb"], errand["args"], errand["who"]
        old: list[Json] | None = self.old.answer(errand)
        if self.is_for_old(errand):
            return old
        own = super().answer(errand)
        if verb == "totals" and not any(args.get("run") in (None, 0, it.run) for it in self.parts.values()):
            return old
        if verb == "payslip":
            return own or old
        if verb == "sums" and who not in self.workers and (sums := self.years_before(who).get(args["year"])):
            return [{"amounts": lines(sums)}]
        if verb == "taxes" and self.was_paid_before(args["worker"], args["year"]):
            return old and (own or old)
        if verb == "statements" and own:
            # Those who had left before the move.
            for address in self.old.workers.keys() - self.workers.keys():
                if sums := self.years_before(address).get(args["year"]):
                    own[0]["rows"][address] = for_employer(before_repayment(sums))
        return own


@dataclass
class AdoptedBooks(MovedBooks, TokenBooks):
    def claims(self) -> int:
        return TokenBooks.claims(self)

    def apply(self, event: Json, errand: Json) -> Iterator[str]:
        """Nothing that was taken on trust becomes money."""
        if event["kind"] != "TokenAdopted":
            yield from super().apply(event, errand)
            return
        self.treasury, self.payees = 0, [errand["args"].get(name, self.employer) for name in PAYEES]
        self.reserves = Counter({address: it.limit * WHOLE for address, it in self.workers.items() if it.is_employed})
        self.unfunded, self.without_credit = set(self.reserves), set()
        self.funded = Counter({address: it.balance for address, it in self.workers.items()})
        self.collected = self.funded.copy()
