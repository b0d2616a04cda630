"""Who may act for a firm and for each worker, as those keys change."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from model import account_of
from period_model import Json, PeriodBooks
from token_model import TokenBooks

OF_WORKERS = {"payslip", "sums", "headroom", "advance", "collect", "name-recovery"}
OF_ANYONE = {"create", "consent", "recover", "send", "cash"}
OF_EITHER_OFFICER = {"release", "revoke", "cancel"}
# Either officer alone may cause these.
UNAPPROVED_EVENTS = {"Released", "AccessRevoked", "ApprovalCancelled"}


@dataclass
class KeyBooks(PeriodBooks):
    approver: str | None = None
    owners: dict[str, str] = field(default_factory=dict)  # Of the workers who have recovered.
    spares: dict[str, str | None] = field(default_factory=dict)

    def holder_for(self, address: str) -> str:
        return self.owners.get(address, address)

    def as_hired(self, errand: Json) -> Json:
        """A worker's present key stands for the address that was hired, and any other key for nobody."""
        if errand["verb"] not in OF_WORKERS or "key" in errand:
            return errand
        account = account_of(errand)
        return {**errand, "key": errand["who"], "who": account if errand["who"] == self.holder_for(account) else "nobody"}

    def takes_approval(self, verb: str) -> bool:
        return verb not in OF_WORKERS | OF_ANYONE | OF_EITHER_OFFICER | {"approve"}

    def reference(self, errand: Json) -> tuple[object, ...]:  # type: ignore[override]
        """A firm's references outlast its keys, and so do a worker's."""
        owner = "firm" if errand["verb"] in ("fund", "withdraw") else errand["who"]
        return tuple(super().reference({**errand, "who": owner}))

    def forbids(self, errand: Json) -> str | None:
        errand = self.as_hired(errand)
        verb, args, who = errand["verb"], errand["args"], errand["who"]
        if verb in OF_WORKERS and who not in self.workers:
            return "the key acts for no worker"
        if verb == "recover":
            return None if who in (self.spares.get(args["worker"]), self.holder_for(args["worker"])) else "the worker did not name it"
        if verb == "approve":
            return "the proposal is for other amounts" if args["is_other"] else None
        if verb == "officers" and self.shows_done(errand):
            return None
        if verb in OF_EITHER_OFFICER and who not in (self.employer, self.approver):
            return "the key is no officer's"
        if self.takes_approval(verb) and who != self.employer:
            return "the key is not the employer's"
        if self.takes_approval(verb) and ("proposal" in args) != bool(self.approver):
            return "a proposal is for a firm with a second approver, which needs one"
        return super().forbids(errand)

    def may_refuse(self, errand: Json) -> bool:
        verb, args = errand["verb"], errand["args"]
        # The earlier proposal may have landed since the later one was made.
        is_overtaken = verb == "approve" and args["is_repeat"]
        return bool(errand.get("is_cancelled") or is_overtaken or super().may_refuse(errand))

    def shows_done(self, errand: Json) -> bool:
        args = errand["args"]
        match errand["verb"]:
            case "consent" | "cancel" | "approve":
                return not self.forbids(errand)
            case "officers":
                return (self.employer, self.approver) == (args["employer"], args["approver"])
            case "name-recovery":
                return bool(self.spares.get(account_of(errand)) == args["spare"])
            case "recover":
                return bool(self.holder_for(args["worker"]) == errand["who"])
        return super().shows_done(self.as_hired(errand))

    def apply(self, event: Json, errand: Json) -> Iterator[str]:
        if self.approver and self.takes_approval(errand["verb"]) and event["kind"] not in UNAPPROVED_EVENTS:
            if not any(it["who"] == self.approver and it["floor"] < event["block"] for it in errand.get("approvals", [])):
                yield "the second approver had not approved it"
            if errand.get("is_cancelled"):
                yield "its approval was cancelled"
        match event["kind"]:
            case "OfficersChanged":
                self.employer, self.approver = event["employer"], event["approver"]
            case "RecoveryNamed":
                self.spares[event["worker"]] = event["spare"]
            case "Recovered":
                if event["owner"] != errand["who"]:
                    yield "another key took over"
                self.owners[event["worker"]], self.spares[event["worker"]] = errand["who"], None
            case _:
                yield from super().apply(event, self.as_hired(errand))

    def answer(self, errand: Json) -> list[Json] | None:
        return super().answer(self.as_hired(errand))


@dataclass
class KeyTokenBooks(KeyBooks, TokenBooks):
    formers: dict[str, str] = field(default_factory=dict)  # The worker that has lost each key.

    def takes_approval(self, verb: str) -> bool:
        """A deposit is the employer's own money."""
        return verb != "fund" and super().takes_approval(verb)

    def forbids(self, errand: Json) -> str | None:
        if errand["verb"] == "fund" and errand["who"] not in (self.employer, self.approver):
            return "the key is no officer's"
        return super().forbids(errand)

    def apply(self, event: Json, errand: Json) -> Iterator[str]:
        if event["kind"] == "OfficersChanged":
            self.payees = [event["employer"] if it == self.employer else it for it in self.payees]
        if event["kind"] == "Recovered":
            self.tokens[errand["who"]] += self.tokens.pop(self.holder_for(event["worker"]), 0)
            self.formers[self.holder_for(event["worker"])] = event["worker"]
        if event["kind"] == "Fetched":
            if self.formers.get(event["from"]) != errand["args"]["worker"] or event["to"] != errand["who"]:
                yield "the tokens were not this worker's"
            self.tokens[event["to"]] += self.tokens.pop(event["from"], 0)
            return
        yield from super().apply(event, errand)

    def answer(self, errand: Json) -> list[Json] | None:
        answer = super().answer(errand)
        if answer and errand["verb"] == "balance" and errand["who"] not in self.workers.keys() - self.owners.keys():
            # Any key of an employer's has test dollars, and a former key's payslips may hide what is uncollected.
            return [{"balance": answer[0]["balance"]}]
        return answer
