"""A firm that pays in a token. Its workers and payees also spend, and its employer withdraws."""

import random
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

import token_ledger
from people import ACTIVE
from period_people import PeriodFirm


class TokenFirm(PeriodFirm):
    # A few runs' worth, so that the treasury is often short.
    largest_deposit = 50_000_000

    def __init__(self, office: Any, index: int) -> None:
        super().__init__(office, index)
        self.revenue, self.court = office.person(), office.person()
        self.holders = [self.employer, self.revenue, self.court, *self.workers]

    def founding(self) -> dict[str, Any]:
        return {**super().founding(), **self.backing()}

    def backing(self) -> dict[str, Any]:
        return {"token": self.office.token, "federal-to": self.revenue, "garnishment-to": self.court}

    def lives(self) -> list[Callable[[], None]]:
        return [*super().lives(), *(partial(self.spend, it) for it in [self.revenue, *self.workers[1:ACTIVE:2]])]

    def further_steps(self) -> dict[Callable[[], Any], float]:
        return {self.withdraw: 2}

    def withdraw(self) -> None:
        self.do("withdraw", cents=self.choices.choice([50_000, 3_000_000, 10**10]), reference=f"out {self.choices.randint(1, 6)}")

    def spend(self, who: str) -> None:
        dice: random.Random = self.dice(f"spender {self.holders.index(who)}")
        orders: list[tuple[str, dict[str, Any]]] = []
        for _ in self.turns(dice, 8):
            verb = dice.choices(["balance", "collect", "send", "cash", "again"], [4, who in self.workers, 3, 2, bool(orders)])[0]
            args: dict[str, Any] = {}
            if verb == "again":
                verb, args = dice.choice(orders)
            elif verb in ("send", "cash"):
                args = {"cents": dice.randint(1, 300_000), "reference": f"spend {len(orders)}"}
                args.update({"to": dice.choice(self.holders)} if verb == "send" else {})
                orders.append((verb, args))
            self.office.do(dice, self, who, verb, **args)

    def senders(self) -> list[str]:
        return self.holders

    def final_events(self, url: str, last: int) -> list[dict[str, Any]]:
        events = [*super().final_events(url, last), *token_ledger.final_events(url, self.office.token, self.address, self.senders(), last)]
        return sorted(events, key=lambda it: (it["block"], it["position"]))

    def read_the_books(self, runs: Iterable[int]) -> Iterator[Any]:
        yield from super().read_the_books(runs)
        yield from ((self.choices, self, it, "balance", {}) for it in self.holders)
