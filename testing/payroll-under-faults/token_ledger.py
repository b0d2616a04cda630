"""Reads what a token and its ERC-20 have logged, and what only a firm with a token logs."""

from collections.abc import Iterator
from typing import Any

from ledger import call, keccak
from period_ledger import Event, event_of

NOBODY = "0x" + "00" * 20
OF_FIRM = [
    "DepositsTaken(bytes32)",
    "WithdrawalRequested(address,bytes32)",
    "WithdrawalCalledOff(bytes32,bytes32)",
    "Collected(address,address,bytes32)",
    "ReserveTrimmed(address)",
]


def logs(url: str, address: str, signature: str, last: int) -> Iterator[tuple[Any, list[str]]]:
    """Each with its indexed arguments, as addresses."""
    wanted = {"address": address, "topics": [keccak(signature.encode())], "fromBlock": "0x0", "toBlock": hex(last)}
    for log in call(url, "eth_getLogs", wanted, timeout=120):
        yield log, ["0x" + topic[-40:] for topic in log["topics"][1:]]


def calls(url: str, log: Any, signature: bytes) -> bool:
    """Directly, or through a relayer."""
    return keccak(signature)[2:10] in call(url, "eth_getTransactionByHash", log["transactionHash"], timeout=30)["input"]


def final_events(url: str, token: str, firm: str, holders: list[str], last: int) -> Iterator[Event]:
    """What the firm credits, or hands over in a recovery, is left out, since the model must work that out for itself."""
    for signature in OF_FIRM:
        kind = signature.partition("(")[0]
        for log, named in logs(url, firm, signature, last):
            yield event_of(kind, log) | ({"worker": named[0]} if kind in ("Collected", "ReserveTrimmed") else {})
    for log, (_, to) in logs(url, token, "Wrapped(address,address,uint64)", last):
        if to == firm.lower():
            yield event_of("Funded", log)
    fetches = set()
    for log, (sender, to, _) in logs(url, token, "ConfidentialTransfer(address,address,bytes32)", last):
        if to == firm.lower():
            yield event_of("Funded", log)
        elif sender not in holders or log["transactionHash"] in fetches or calls(url, log, b"recover(address,address,bytes)"):
            continue
        elif calls(url, log, b"recoverTokens(address,address,address,uint256)"):
            fetches.add(log["transactionHash"])
            yield event_of("Fetched", log) | {"from": sender, "to": to}
        else:
            yield event_of("Cashed" if to == NOBODY else "Sent", log) | {"worker": sender, "to": to}


def arrivals(url: str, token: str, last: int) -> list[tuple[int, int]]:
    """Each change of the ERC-20 that the token holds, with its block."""
    asset = "0x" + call(url, "eth_call", {"to": token, "data": keccak(b"asset()")[:10]}, "finalized", timeout=30)[-40:]
    return [
        (int(log["blockNumber"], 16), int(log["data"], 16) * (1 if to == token else -1))
        for log, (sender, to) in logs(url, asset, "Transfer(address,address,uint256)", last)
        if token in (sender, to)
    ]
