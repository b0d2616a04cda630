"""Reads the public events of a firm of this release, in the words of `ledger.final_events`."""

from typing import Any

from ledger import call, keccak

Event = dict[str, Any]

EVENTS = {
    "Hired(address,bytes32,bytes32)": ["worker"],
    "TermsChanged(address,bytes32,bytes32)": ["worker"],
    "CoverProved(bytes32,bytes32,uint16,uint16)": [],
    "Dismissed(address)": ["worker"],
    "CreditEnded(address)": ["worker"],
    "DebtClosed(address)": ["worker"],
    "AdvanceSettled(address,bytes32,bytes32,bytes32)": ["worker"],
    "Posted(uint24,address,uint16,bool,bytes32)": ["part", "worker"],
    "Deposited(bytes32,bool)": [],
    "Funded(uint24,bytes32)": [],
    "RunsHeld(uint24[])": [],
    "RatesChanged((uint16,uint16,uint16,uint16))": [],
    "YearStarted(uint16)": [],
    "AuditorGranted(address,uint24,uint32,bytes32[])": ["reader", "part"],
    "TaxAuthorityGranted(address,address,uint16,bytes32[])": ["reader", "worker"],
    "AccessRevoked(address,uint256)": ["reader"],
    "OfficersChanged((address,address,address))": [],
    "ApprovalCancelled(bytes32)": [],
    "KeysChanged(address,address,address,address)": ["worker"],
    "Moved(address,uint16)": [],
    "TokenAdopted(address)": [],
}
TOPICS = {keccak(signature.encode()): (signature.partition("(")[0], names) for signature, names in EVENTS.items()}
RUN_OF, ENTRIES_OF = (keccak(it)[:10] for it in (b"runOf(uint24)", b"entriesOf(address,uint16)"))


def words_of(data: str) -> list[str]:
    return [data[at : at + 64] for at in range(2, len(data), 64)]


def address_in(word: str) -> str | None:
    return "0x" + word[-40:] if int(word, 16) else None


def event_of(kind: str, log: Any) -> Event:
    place = {"block": int(log["blockNumber"], 16), "position": int(log["logIndex"], 16)}
    return {"kind": kind, **place, "transaction": log["transactionHash"]}


def final_events(url: str, firm: str, last: int, timeout: int = 120) -> list[Event]:
    events: list[Event] = []
    salaries: dict[str, str] = {}
    owners: dict[str, str | None] = {}
    for log in call(url, "eth_getLogs", {"address": firm, "fromBlock": "0x0", "toBlock": hex(last)}, timeout=timeout):
        if log["topics"][0] not in TOPICS:
            continue
        (kind, names), words = TOPICS[log["topics"][0]], words_of(log["data"])
        event = event_of(kind, log)
        for name, topic in zip(names, log["topics"][1:], strict=False):
            event[name] = int(topic, 16) if name == "part" else "0x" + topic[-40:]
        if kind == "CoverProved":
            event.update(terms=[topic[2:] for topic in log["topics"][1:]], cover=[int(word, 16) for word in words])
        elif kind == "Hired":
            event["terms"], salaries[event["worker"]] = words, words[0]
        elif kind == "TermsChanged" and salaries[event["worker"]] == words[0]:
            event.update(kind="LimitChanged", terms=words[1:])
        elif kind == "TermsChanged":
            event.update(kind="SalaryChanged", terms=words[:1])
            salaries[event["worker"]] = words[0]
        elif kind == "Deposited":
            event["kind"] = "TreasuryRestarted" if int(words[1], 16) else "Funded"
        elif kind == "Funded":
            event["kind"] = "Released"
        elif kind == "RunsHeld":
            event["parts"] = [int(word, 16) for word in words[2:]]
            event["part"] = event["parts"][-1]
        elif kind == "Posted":
            event.update(kind="Reversed" if int(words[1], 16) else "Paid", index=int(words[0], 16))
        elif kind == "OfficersChanged":
            event["employer"], event["approver"], _ = map(address_in, words)
        elif kind == "KeysChanged":
            event["owner"], _, event["spare"] = map(address_in, words)
            event["kind"] = "RecoveryNamed" if event["owner"] == owners.get(event["worker"], event["worker"]) else "Recovered"
            owners[event["worker"]] = event["owner"]
        events.append(event)
    return events


def add_runs_and_shares(url: str, firm: str, events: list[Event]) -> None:
    """An event names the contract's run, which is a part of the employer's. No event has the share of a debt that a pay repaid."""

    def view(selector: str, *arguments: int) -> list[int]:
        data = selector + "".join(f"{it:064x}" for it in arguments)
        return [int(it, 16) for it in words_of(call(url, "eth_call", {"to": firm, "data": data}, "finalized", timeout=30))]

    runs = {part: view(RUN_OF, part) for part in {event["part"] for event in events if "part" in event}}
    for event in events:
        if "part" in event:
            year, event["run"] = runs[event["part"]][4], runs[event["part"]][8]
            if event["kind"] == "Paid":
                event["share"] = view(ENTRIES_OF, int(event["worker"], 16), year)[3 + 4 * event["index"] + 3]
