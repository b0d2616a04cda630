"""The books of a firm of this release, where a payment is due until it is released, and can be reversed until then.

A run is the employer's number for one period. The contract keeps it in parts, and begins a new one after each release.
A line of a pay file is a bonus, or is itemised as the net, the federal tax, a garnishment and a reimbursement.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from model import NO_FIGURE, WHOLE, Books, Worker, add, text

Json = dict[str, Any]
LINES = ("gross", "federal", "state", "social", "retirement", "garnishment", "deductions", "reimbursement", "repaid", "net")
GROSS, REIMBURSEMENT, REPAID, NET, BONUS = 0, 7, 8, 9, 10


def lines(amounts: list[int]) -> dict[str, str]:
    return {name: text(amount) for name, amount in zip(LINES, amounts, strict=False)}


def before_repayment(amounts: list[int]) -> list[int]:
    return [*amounts[:REPAID], 0, amounts[NET] + amounts[REPAID]]


def for_employer(amounts: list[int]) -> dict[str, str]:
    return {name: it for name, it in lines(amounts).items() if name != "repaid"}


@dataclass(frozen=True)
class Payment:
    line: Any
    part: int
    amounts: list[int]
    share: int
    drawn: int


@dataclass(frozen=True)
class Part:
    run: int
    paid: int = 0
    totals: list[int] = field(default_factory=lambda: [0] * len(LINES))
    treasury: int = 0


@dataclass
class Slip:
    """A payment or its reversal, with the worker's sums up to it."""

    run: int
    part: int
    year: int
    is_ordinary: bool
    is_reversal: bool
    amounts: list[int]
    sums: list[int]
    balance: int

    def is_after(self, other: "Slip") -> bool:
        """A run with a higher number is for a later day."""
        return self.run > other.run if self.is_ordinary and other.is_ordinary else self.part > other.part

    def count(self, amounts: list[int], sign: int) -> None:
        self.sums, self.balance = add(self.sums, [sign * it for it in amounts]), self.balance + sign * amounts[NET]

    def shown(self) -> Json:
        slip = {"run": self.run, "is_reversal": self.is_reversal, "amounts": lines(self.amounts), "year_to_date": lines(self.sums)}
        return {**slip, "bonus_to_date": text(self.sums[BONUS]), "balance": text(self.balance)}


@dataclass
class PeriodBooks(Books):
    parts: dict[int, Part] = field(default_factory=dict)
    released: int = 0
    stopped: set[int] = field(default_factory=set)  # The due parts that a repeated `--hold` found. Only `release` pays them.
    payments: dict[tuple[int, str], Payment] = field(default_factory=dict)  # By run and worker.
    reversed: set[tuple[int, str]] = field(default_factory=set)
    without_credit: set[str] = field(default_factory=set)
    standing: dict[str, list[Slip]] = field(default_factory=dict)  # Each worker's, in the order in which they add up.

    def latest_run(self) -> int:
        return self.parts[max(self.parts)].run if self.parts else 0

    def totals_paid(self) -> int:
        return len(self.payments) + len(self.reversed)

    def due_runs(self) -> set[int]:
        return {it.run for number, it in self.parts.items() if number > self.released and it.paid}

    def has_repayment_due(self, address: str) -> bool:
        return any(it.share and it.part > self.released for (_, paid), it in self.payments.items() if paid == address)

    def schedule(self) -> None:
        for worker in self.workers.values():
            worker.share_per_pay = WHOLE * self.covers(worker.salary, worker.most_owed)
            worker.was_paid_in_debt = worker.owed_share < WHOLE

    def forbids(self, errand: Json) -> str | None:
        verb, args = errand["verb"], errand["args"]
        address = args.get("worker", errand["who"])
        is_repeat = verb == "advance" and self.reference(errand) in self.references
        if verb in ("advance", "limit", "dismiss") and self.has_repayment_due(address) and not is_repeat:
            return "a pay that repaid some of the debt is still due"
        if verb == "advance" and address in self.without_credit and not is_repeat:
            return "the worker's credit has ended"
        if verb in ("rates", "year") and len(self.parts) > self.released and args.get("year") != self.year:
            return "payments are due"
        if verb == "reverse":
            payment = self.payments.get((args["run"], address))
            if payment and payment.part <= self.released:
                return "the payment is paid"
            is_repeat = (args["run"], address) in self.reversed and not args.get("payment")
            return None if payment or is_repeat else "there is no such payment"
        if verb == "grant-auditor":
            return None if any(it.run == args["run"] for it in self.parts.values()) else "nobody was paid in the run"
        return super().forbids(errand)

    def forbids_pay(self, args: Json, run: object) -> str | None:
        for address, line in args["bonuses"].items():
            payment = self.payments.get((args["run"], address))
            if payment and payment.line != line:
                return "a worker was paid other amounts"
            if not payment and not self.workers.get(address, Worker()).is_employed:
                return "a worker is not employed"
        return None

    def free(self) -> int:
        """What the treasury can still pay."""
        return int(self.treasury)

    def may_refuse(self, errand: Json) -> bool:
        """Only the client keeps a pay from ending another run's hold."""
        is_release = errand["verb"] == "release" or (errand["verb"] == "pay" and not errand["args"].get("hold"))
        has_more = errand["verb"] == "pay" and not self.shows_done(errand)
        ends_a_hold = has_more and bool(self.stopped or self.due_runs() - {errand["args"]["run"]})
        return bool(self.forbids(errand)) or (is_release and (self.free() < 0 or ends_a_hold))

    def shows_done(self, errand: Json) -> bool:
        verb, args = errand["verb"], errand["args"]
        if verb == "pay":
            payments = [(self.payments.get((args["run"], address)), line) for address, line in args["bonuses"].items()]
            return all(it and it.line == line and (args.get("hold") or it.part <= self.released) for it, line in payments)
        if verb == "release":
            return len(self.parts) == self.released
        if verb == "reverse":
            return (args["run"], args["worker"]) not in self.payments
        if verb == "grant-auditor":
            return any(it.run == args["run"] for it in self.granted(args["reader"]).values())
        return super().shows_done(errand)

    def apply(self, event: Json, errand: Json) -> Iterator[str]:
        if event["kind"] in ("Hired", "LimitChanged"):
            self.without_credit.discard(event["worker"])
        match event["kind"]:
            case "CreditEnded":
                self.without_credit.add(event["worker"])
                if errand["verb"] != "use-token" and self.workers[event["worker"]].limit:
                    yield "the limit is not zero"
            case "Paid":
                yield from self.post(event, errand["args"])
            case "Reversed":
                self.reverse(event)
            case "RunsHeld":
                self.stopped.update(it for it in event["parts"] if self.parts[it].paid)
            case "Released":
                if errand["verb"] == "pay" and self.stopped:
                    yield "the run was held after it was sent"
                self.released, self.stopped = len(self.parts), set()
                if self.free() < 0:
                    yield "the treasury does not cover what was due"
            case "AuditorGranted":
                self.disclosed[event["reader"], event["part"]] = self.parts[event["part"]]
            case "AdvanceSettled":
                yield from super().apply(event, errand)
                self.workers[event["worker"]].balance -= errand["args"]["cents"] * WHOLE  # It sums net pay alone.
            case "Dismissed":
                worker = self.workers[event["worker"]]
                worker.is_employed, self.treasury = False, self.treasury - worker.drawn * WHOLE
            case _:
                yield from super().apply(event, errand)
        self.schedule()

    def post(self, event: Json, args: Json) -> Iterator[str]:
        (run, address), share = (event["run"], event["worker"]), event["share"]
        worker, line = self.workers[address], args["bonuses"][address]
        if (run, address) in self.payments:
            yield "the worker had been paid for this period"
        if isinstance(line, list):
            net, federal, garnishment, reimbursement = (cents * WHOLE for cents in line)
            amounts = [net + federal + garnishment, federal, 0, 0, 0, garnishment, 0, reimbursement, 0, net + reimbursement, 0]
        else:
            cents = line + (0 if args.get("off-cycle") else worker.salary)
            amounts = [cents * WHOLE, *(cents * it for it in self.rates), 0, 0, 0, 0, cents * (WHOLE - sum(self.rates)), line * WHOLE]
            if worker.drawn and not args.get("off-cycle") and worker.share_per_pay == WHOLE and share < worker.owed_share:
                yield "the pay covers the whole debt, and did not repay it"
        amounts[REPAID], amounts[NET] = worker.drawn * share, amounts[NET] - worker.drawn * share
        if amounts[NET] < 0 or share > worker.owed_share * bool(worker.drawn):
            yield "the net pay is negative, or more was repaid than was owed"
        self.payments[run, address] = Payment(line, event["part"], amounts, share, worker.drawn)
        if share:
            worker.owed_share -= share
            worker.drawn *= worker.owed_share > 0
        self.book(event, amounts, 1, is_ordinary=not args.get("off-cycle"))

    def reverse(self, event: Json) -> None:
        payment, worker = self.payments.pop((event["run"], event["worker"])), self.workers[event["worker"]]
        self.reversed.add((event["run"], event["worker"]))
        if payment.share:
            worker.drawn, worker.owed_share = payment.drawn, worker.owed_share + payment.share
        self.book(event, payment.amounts, -1)
        if not self.parts[event["part"]].paid:
            self.stopped.discard(event["part"])

    def book(self, event: Json, amounts: list[int], sign: int, is_ordinary: bool = True) -> None:
        worker, signed = self.workers[event["worker"]], [sign * it for it in amounts]
        worker.balance += signed[NET]
        year = worker.years[self.year] = add(worker.years.get(self.year, [0] * len(signed)), signed)
        slip = worker.payslips[event["run"]] = Slip(event["run"], event["part"], self.year, is_ordinary, sign < 0, amounts, year, worker.balance)
        if not self.place(slip, self.standing.setdefault(event["worker"], [])):
            worker.payslips[0] = slip  # The newest of all is under 0.
        self.treasury -= signed[GROSS] + signed[REIMBURSEMENT]
        part = self.parts.get(event["part"], Part(event["run"]))
        self.parts[event["part"]] = Part(part.run, part.paid + sign, add(part.totals, before_repayment(signed)), self.treasury)

    def place(self, slip: Slip, standing: list[Slip]) -> list[Slip]:
        """Puts a payment where it counts, or takes a reversed one out, and gives those that come after it."""
        if slip.is_reversal:
            at = next(at for at, it in enumerate(standing) if it.run == slip.run)
            del standing[at]
            later = standing[at:]
        else:
            earlier = [it.year < slip.year or (it.is_ordinary and slip.is_ordinary and it.run < slip.run) for it in standing]
            at = next((at for at, it in enumerate(standing) if it.is_after(slip) and not any(earlier[at:])), len(standing))
            later = standing[at:]
            standing.insert(at, slip)
            for it in later:
                slip.count(it.amounts, -1)
        for it in later:
            it.count(slip.amounts, -1 if slip.is_reversal else 1)
        return later

    def granted(self, reader: str) -> dict[int, Part]:
        return {key[1]: it for key, it in self.disclosed.items() if key[0] == reader and len(key) == 2}

    def answer(self, errand: Json) -> list[Json] | None:
        verb, args, who = errand["verb"], errand["args"], errand["who"]
        is_employer, run = who == self.employer, args.get("run") or self.latest_run()
        if verb == "payslip":
            slip = self.workers.get(who, Worker()).payslips.get(args["run"])
            return slip and [slip.shown(), {"is_due": slip.part > self.released}]
        if verb == "headroom" and (self.has_repayment_due(who) or who in self.without_credit):
            return NO_FIGURE
        if verb == "totals":
            parts = [it for _, it in sorted((self.parts if is_employer else self.granted(who)).items()) if it.run == run]
            if not parts:
                return None
            amounts = for_employer([sum(column) for column in zip(*(it.totals for it in parts), strict=True)])
            totals = {"run": run, "workers_paid": sum(it.paid for it in parts), "amounts": amounts, "treasury": text(parts[-1].treasury)}
            return [totals, {"treasury_now": text(self.treasury)}] if is_employer else [totals]
        if verb == "register" and is_employer and any(it.run == run for it in self.parts.values()):
            paid = {address: it for (number, address), it in self.payments.items() if number == run}
            return [{"rows": {address: for_employer(before_repayment(it.amounts)) for address, it in paid.items()}}]
        if verb == "sums" and (year := self.workers.get(who, Worker()).years.get(args["year"])):
            return [{"amounts": lines(year)}]
        if verb == "staff" and is_employer:
            terms = {address: (it.salary, it.limit) for address, it in self.workers.items() if it.is_employed}
            cells = {address: [text(cents * WHOLE) for cents in it] for address, it in terms.items()}
            return [{"rows": {it: dict(zip(("salary", "limit"), cells.get(it, [None] * 2), strict=True)) for it in self.workers}}]
        if verb == "statements" and is_employer:
            paid_in_year = [address for address, it in self.workers.items() if args["year"] in it.years]
            return [{"rows": {it: for_employer(before_repayment(self.workers[it].years[args["year"]])) for it in paid_in_year}}]
        if verb == "show":
            return [{"year": self.year}, {"latest_run": run, "paid_in_latest_run": sum(number == run for number, _ in self.payments)}]
        return super().answer(errand)
