"""Kinds of request and fault that directed tests once found bugs with. Each adds to a run, and takes nothing from it."""

import random

import bidders
import clerks
import clocks
import disks
import fronts
import strangers
from faults import Faults
from people import Office

USUAL = ["disks", "files", "clerks", "raw", "fronts", "cuts", "clocks", "strangers"]
# These take the place of some sudden kills and clean restarts, so they have a run of their own.
FURTHER = USUAL + ["backups", "full", "bidders"]
# Off by default. Gain: the replicas' clocks are wrong too. Not measured. Why off: each replica's witness shares its
# clock here, and two that are wrong outvote the third. Turn on: with `--hazards`, to see that limit. See journal/bugs/ledger-clock-jump.md.
BEYOND_THE_LIMITS = ["ledger-clock"]


class Hazards:
    def __init__(self, names, network, record, root, now, calm):
        self.names, self.network, self.record, self.root, self.now, self.calm = names, network, record, root, now, calm
        self.between_replicas, self.clocks, self.bidder = [], [], None

    def dice(self, name):
        return random.Random(f"{self.record['seed']}/hazards/{name}")

    def note(self, kind, names, start, **more):
        self.record["faults"].append({"kind": kind, "nodes": names, "start": start, "end": self.now(), **more})

    def prepare(self, nodes):
        """Changes how nodes will be started."""
        if "cuts" in self.names:
            self.between_replicas = fronts.put_between([node for node in nodes if node.role == "ledger"])
        wanted = [node for node in nodes if ("ledger-clock" if node.role == "ledger" else "clocks") in self.names]
        self.clocks = clocks.give_to(wanted, self.root)

    def office(self, *args):
        office = clerks.RashOffice(self, *args) if {"files", "clerks"} & set(self.names) else Office(*args)
        self.bidder = office.person() if "bidders" in self.names else None
        return office

    def faults(self, *args):
        return disks.DiskFaults(self, *args) if {"disks", "backups", "full"} & set(self.names) else Faults(*args)

    def strands(self, office, links):
        strands = {
            "files": lambda: office.bring_doubtful_files(),
            "raw": lambda: clerks.replay_calls(self, office),
            "fronts": lambda: fronts.mislead(self, links),
            "cuts": lambda: fronts.cut_off_replicas(self, office.witness),
            "strangers": lambda: strangers.let_loose(self),
            "bidders": lambda: bidders.crowd_blocks(self, office),
        }
        chosen = [strand for name, strand in strands.items() if name in self.names]
        return chosen + [lambda: clocks.set_wrong(self)] * bool(self.clocks)
