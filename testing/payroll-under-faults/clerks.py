"""Files as spreadsheets write them, files that nobody can be sure of, a second clerk, and calls that skip the client."""

import threading

import ledger
import period_ledger
import raw
from people import Office, dollars

# Each spoils the cells of the second of a file's workers, whose columns are the address, an amount and a name.
DOUBTS = {
    "a quotation mark is left open": lambda rows: [rows[1][0], rows[1][1], '"Annie Lee'],
    "a ditto mark": lambda rows: [rows[1][0], rows[1][1], '"'],
    "a cell of two lines, which hides a worker": lambda rows: [rows[1][0], rows[1][1], f'"Annie\n{rows[2][0]},5,Lee"'],
    "a worker is named twice": lambda rows: [rows[0][0], "900", "Ann"],
    "a worker is named twice, once in capitals": lambda rows: ["0x" + rows[0][0][2:].upper(), "900", "Ann"],
    "a comma that may be a decimal point": lambda rows: [rows[1][0], '"1,50"', "Ann"],
    "a comma outside quotation marks": lambda rows: [rows[1][0], "1,500.00", "Ann"],
    "a negative amount": lambda rows: [rows[1][0], "-5", "Ann"],
    "a fraction of a cent": lambda rows: [rows[1][0], "1.005", "Ann"],
    "an amount that overflows": lambda rows: [rows[1][0], "42949672.96", "Ann"],
    "an address that lacks a digit": lambda rows: [rows[1][0][:-1], "5", "Ann"],
}
LINE_ENDS = ["\n", "\r\n", "\r"]
# Whoever repeats these calls really asks for them again. Any other call has its effect only once.
REPEATABLE = {"Dismissed", "DebtClosed", "AccessRevoked", "AuditorGranted", "TaxAuthorityGranted", "RecoveryNamed", "ApprovalCancelled"}


class RashOffice(Office):
    def __init__(self, hazards, *args):
        super().__init__(*args)
        self.hazards = hazards

    def write(self, dice, lines):
        file, end = self.dir / f"{next(self.numbers)}.csv", dice.choice(LINE_ENDS)
        file.write_bytes((dice.choice(["", "\ufeff"]) + end.join(lines) + dice.choice(["", end, end * 2])).encode())
        return file

    def sheet(self, header, rows):
        """The same workers and amounts, in any of the forms that docs/pages.md allows."""
        if "files" not in self.hazards.names:
            return super().sheet(header, rows)
        dice = self.hazards.dice(f"sheet {next(self.numbers)}")

        def amount(it):
            whole, _, cents = it.partition(".")
            return dice.choice([it, f" {it} ", f'"${int(whole):,}.{cents}"'])

        names = ["Ann", '"Lee, Ann"', '"Doe, ""J"""', ""]
        # A second approver's own file must hire under the same names.
        names = names[1:2] if self.record["play"] == "keys" else names
        lines = [",".join([dice.choice(names), row[0], *map(amount, row[1:])]) for row in rows]
        return self.write(dice, [f"Name,{header}", *lines])

    def bring_doubtful_files(self):
        dice = self.hazards.dice("doubtful files")
        while not self.calm.wait(dice.uniform(1, 5)):
            firm, doubt = dice.choice(self.firms), dice.choice(list(DOUBTS))
            if firm.is_open.is_set():
                rows = [[worker, dollars(dice.randint(1, 99_999)), "Ann"] for worker in firm.workers[-4:]]
                rows[1] = DOUBTS[doubt](rows)
                file = self.write(dice, ["address,bonus,name", *map(",".join, rows)])
                probe = {"firm": firm.index, "doubt": doubt, "tries": []}
                words = ["payroll", "pay", file, "--run", firm.run + 1000, "--payroll", firm.address]
                words += ["--period", "2024-01", "--yes"]
                self.try_once(probe, [*words, "--key", self.keys[firm.employer], "--network", self.network_file], 40, None)
                self.record["doubtful_files"].append(probe)

    def do(self, dice, firm, who, verb, kill_after=None, **args):
        """A second clerk, who has the employer's key too, sometimes starts something that clashes at the same time."""
        own = self.hazards.dice(f"clerk {next(self.numbers)}")
        is_due = "clerks" in self.hazards.names and not self.calm.is_set() and not kill_after and own.random() < 0.3
        rival = is_due and firm.is_new and firm.is_open.is_set() and self.rival(own, firm, verb, args)
        if not rival:
            return super().do(dice, firm, who, verb, kill_after, **args)
        start = self.now()
        clerk = threading.Timer(own.choice([0, own.uniform(0, 1)]), Office.do, [self, own, firm, who, rival[0]], rival[1])
        clerk.start()
        try:
            return super().do(dice, firm, who, verb, **args)
        finally:
            clerk.join()
            self.hazards.note(f"{verb} beside {rival[0]}", [], start)

    @staticmethod
    def rival(dice, firm, verb, args):
        worker = args.get("worker")
        if verb == "pay":
            return firm.rival(dice)
        if verb == "salary":
            return "limit", {"worker": worker, "cents": dice.randint(args["cents"] // 2, args["cents"] * 3 // 2)}
        if verb == "limit":
            return "salary", {"worker": worker, "cents": dice.randint(args["cents"], args["cents"] * 2) + 1}
        if verb == "dismiss" and worker in firm.terms:
            return "hire", {"terms": {worker: firm.terms[worker]}}
        return None


def replay_calls(hazards, office):
    dice = hazards.dice("raw calls")
    while not hazards.calm.wait(dice.uniform(0.3, 2)):
        firm, leader, start = dice.choice(office.firms), office.witness.leader(), hazards.now()
        if leader and firm.is_open.is_set():
            call = replay_call(dice, office, firm, leader)
            hazards.record["raw_calls"] += [call] if call else []
            hazards.note("raw call", [], start, landed=bool(call))


def replay_call(dice, office, firm, leader):
    """Sends the bytes of one of a firm's final calls again, from their own sender or from somebody else."""
    try:
        events = (period_ledger if firm.is_new else ledger).final_events(leader.url, firm.address, office.witness.final, timeout=5)
        # A firm's first two events come from its creation.
        events = [it for it in events[2:] if it["kind"] != "CoverProved"]
        kind = dice.choice(sorted({it["kind"] for it in events}) or [None])
        event = dice.choice([it for it in events if it["kind"] == kind][-3:])
        call = ledger.call(leader.url, "eth_getTransactionByHash", event["transaction"])
        outsiders = [firm.stranger, firm.auditor, dice.choice(firm.workers), office.firms[firm.index - 1].auditor]
        who = dice.choice(outsiders) if kind in REPEATABLE or dice.random() < 0.5 else call["from"].lower()
        # The relayer sent it.
        if who not in office.keys:
            who = dice.choice(outsiders)
        if kind in REPEATABLE and who == call["from"].lower():
            who = firm.stranger
    except (*ledger.FAILURES, IndexError, TypeError):
        return None
    sent = raw.send(leader.url, office.keys[who].read_text().strip(), firm.address, call["input"], int(call["gas"], 16))
    return sent and {"firm": firm.index, "who": who, "like": event, "transaction": sent}
