"""The books of a firm that pays in a token, with the balances of all whom it pays."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from model import NO_FIGURE, WHOLE, Worker, text
from period_model import Json, PeriodBooks

PAYEES = ("federal-to", "state-to", "social-to", "retirement-to", "garnishment-to", "deductions-to")
MOVEMENTS = ("send", "cash", "withdraw")


@dataclass
class TokenBooks(PeriodBooks):
    payees: list[str] = field(default_factory=list)
    arrived: int = 0  # Sent to the firm, and not in its treasury yet.
    withdrawal: Json | None = None  # The errand that the next funding pays out.
    reserves: Counter[str] = field(default_factory=Counter)
    unfunded: set[str] = field(default_factory=set)  # Those whose reserves are not proved yet.
    waiting: Counter[int] = field(default_factory=Counter)  # What is set aside for each payee, by its place.
    off_cycle: set[int] = field(default_factory=set)  # Those runs.
    funded: Counter[str] = field(default_factory=Counter)
    collected: Counter[str] = field(default_factory=Counter)
    tokens: Counter[str] = field(default_factory=Counter)
    plain: Counter[str] = field(default_factory=Counter)

    def free(self) -> int:
        return super().free() - self.reserves.total()

    def uncollected(self, address: str) -> int:
        return self.funded[address] - self.collected[address]

    def holder_for(self, address: str) -> str:
        """The key that gets a worker's money."""
        return address

    def withdrawn(self) -> int:
        return int(self.withdrawal["args"]["cents"]) * WHOLE if self.withdrawal else 0

    def claims(self) -> int:
        """All that this firm and its people could take out of the token."""
        lent = sum(it.drawn * it.owed_share for it in self.workers.values() if it.is_employed)
        pay = sum(it.balance for it in self.workers.values()) - self.collected.total()
        withheld = sum(sum(it.totals[1:7]) for number, it in self.parts.items() if number > self.released)
        in_firm: int = self.arrived + self.treasury + self.withdrawn() - lent + pay + withheld + self.waiting.total()
        return in_firm + self.tokens.total()

    def forbids(self, errand: Json) -> str | None:
        verb, args, who = errand["verb"], errand["args"], errand["who"]
        if verb == "fund" and args["restart"]:
            return "no deposit is taken on trust"
        if verb == "advance" and who in self.unfunded and self.reference(errand) not in self.references:
            return "the limit is not funded"
        if verb == "collect":
            return None if who in self.workers else "the worker was never hired"
        if verb not in MOVEMENTS:
            return super().forbids(errand)
        if self.reference(errand) in self.references:
            return None if self.shows_done(errand) else "its reference was used for another amount"
        if verb == "withdraw" and len(self.parts) > self.released:
            return "payments are due"
        at_hand = self.free() if verb == "withdraw" else self.tokens[who] + self.uncollected(who)
        return "there is too little" if args["cents"] * WHOLE > at_hand else None

    def may_refuse(self, errand: Json) -> bool:
        args = errand["args"]
        if errand["verb"] == "pay" and not args.get("hold"):
            unpaid = {it: line for it, line in args["bonuses"].items() if (args["run"], it) not in self.payments}
            salary = {it: 0 if args.get("off-cycle") else self.workers.get(it, Worker()).salary for it in unpaid}
            if sum(sum(line) if isinstance(line, list) else line + salary[it] for it, line in unpaid.items()) * WHOLE > self.free():
                return True
        return super().may_refuse(errand)

    def shows_done(self, errand: Json) -> bool:
        if errand["verb"] == "collect":
            return self.uncollected(errand["who"]) == 0
        if errand["verb"] in MOVEMENTS:
            return bool(self.references.get(self.reference(errand), [None])[0] == errand["args"]["cents"])
        return super().shows_done(errand)

    def apply_chore(self, event: Json) -> bool:
        """These change nobody's wealth, and many commands do them on their way."""
        if event["kind"] == "DepositsTaken":
            self.treasury, self.arrived = self.treasury + self.arrived, 0
        elif event["kind"] == "WithdrawalCalledOff":
            self.treasury, self.withdrawal = self.treasury + self.withdrawn(), None
        elif event["kind"] == "Collected":
            self.tokens[self.holder_for(event["worker"])] += self.uncollected(event["worker"])
            self.collected[event["worker"]] = self.funded[event["worker"]]
        elif event["kind"] == "ReserveTrimmed":
            worker = self.workers[event["worker"]]
            may_owe = worker.drawn or self.has_repayment_due(event["worker"])
            self.set_aside(event["worker"], max(worker.limit, worker.most_owed if may_owe else 0))
        elif event["kind"] == "Released" and len(self.parts) == self.released and self.free() >= 0:
            self.pay_out()
        else:
            return super().apply_chore(event)
        return True

    def apply(self, event: Json, errand: Json) -> Iterator[str]:
        kind, args, address = event["kind"], errand["args"], event.get("worker", "")
        if kind == "Funded":
            self.treasury, self.arrived = self.treasury - args["cents"] * WHOLE, self.arrived + args["cents"] * WHOLE
        elif kind == "Paid" and args.get("off-cycle"):
            self.off_cycle.add(event["run"])
        elif kind == "Released":
            self.pay_out()
        elif kind == "YearStarted" and errand["verb"] == "create":
            self.payees = [args.get(name, self.employer) for name in PAYEES]
        elif kind in ("Sent", "Cashed", "WithdrawalRequested"):
            yield from self.move(event, errand)
        yield from super().apply(event, errand)
        worker = self.workers.get(address, Worker())
        if kind in ("Hired", "LimitChanged"):
            self.set_aside(address, worker.limit + (worker.most_owed if worker.drawn else 0))
            self.unfunded.add(address)
        elif kind == "Dismissed":
            self.set_aside(address, 0)
            self.tokens[self.holder_for(address)] += worker.drawn * (WHOLE - worker.owed_share)
        elif kind == "AdvanceSettled":
            self.tokens[self.holder_for(address)] += args["cents"] * WHOLE

    def set_aside(self, address: str, cents: int) -> None:
        self.reserves[address] = cents * WHOLE

    def move(self, event: Json, errand: Json) -> Iterator[str]:
        who, amount = errand["who"], errand["args"]["cents"] * WHOLE
        if self.reference(errand) in self.references:
            yield "its reference had been used"
        if event["kind"] == "WithdrawalRequested":
            self.treasury += self.withdrawn() - amount
            self.withdrawal = {name: errand[name] for name in ("who", "verb", "args")}
            return
        self.references[self.reference(errand)] = errand["args"]["cents"], 0
        if amount > self.tokens[who] or event["to"] != errand["args"].get("to", event["to"]):
            yield "the balance was too small, or another recipient was named"
        self.tokens[who] -= amount
        if event["kind"] == "Sent":
            self.tokens[event["to"]] += amount
        else:
            self.plain[who] += amount

    def pay_out(self) -> None:
        due = {number: it for number, it in self.parts.items() if number > self.released and it.paid}
        batches = [it for it in due.values() if it.paid > 1]
        takes_along = not batches or any(it.run not in self.off_cycle for it in batches)
        for place, payee in enumerate(self.payees if due else []):
            share = sum(it.totals[1 + place] for it in due.values())
            payers = {worker for (_, worker), it in self.payments.items() if it.part in due and it.amounts[1 + place]}
            is_summed = len(payers) > 1 if batches else sum(it.is_employed for it in self.workers.values()) < 2
            if place >= 4 or payee == self.employer or (is_summed and takes_along):
                self.tokens[payee] += share + self.waiting.pop(place, 0)
            elif is_summed:
                self.tokens[payee] += share
            else:
                self.waiting[place] += share
        if self.withdrawal:
            self.tokens[self.employer] += self.withdrawn()
            self.references[self.reference(self.withdrawal)] = self.withdrawal["args"]["cents"], 0
        self.funded = Counter({address: it.balance for address, it in self.workers.items()})
        self.withdrawal, self.unfunded = None, set()

    def answer(self, errand: Json) -> list[Json] | None:
        who = errand["who"]
        if errand["verb"] == "headroom" and who in self.unfunded:
            return NO_FIGURE
        if errand["verb"] != "balance":
            return super().answer(errand)
        # Only employers are given test dollars.
        held = {"balance": text(self.tokens[who])} | ({} if who == self.employer else {"plain": text(self.plain[who])})
        return [held, {"uncollected": text(self.uncollected(who))} if who in self.workers else {}]
