"""Fills and damages nodes' disks, restores bad backups, and offers nodes the folders of another network."""

import hashlib
import os
import shutil
import subprocess
import time

from faults import KINDS, Faults
from network import until

PAGE_BYTES = 4096
# What docs/ledger.md tells the owner of a replica whose block log is damaged.
ADVICE = "on an empty folder"


def files_in(folder):
    return sorted(path for path in folder.rglob("*") if path.is_file())


def contents(folder):
    return {path.relative_to(folder): hashlib.sha256(path.read_bytes()).digest() for path in files_in(folder)}


def damage(dice, path):
    data = path.read_bytes()
    used = len(data.rstrip(b"\0"))
    way = dice.choice(["zeroed page", "flipped bit", "lost tail", "lost file"]) if used else "lost file"
    at = dice.randrange(used or 1)
    if way == "lost file":
        path.unlink()
    elif way == "lost tail":
        os.truncate(path, at)
    else:
        at -= at % PAGE_BYTES if way == "zeroed page" else 0
        spoilt = bytes(min(PAGE_BYTES, len(data) - at)) if way == "zeroed page" else bytes([data[at] ^ 1 << dice.randrange(8)])
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), spoilt, at)
    return f"{way} at byte {at} of {used}"


def mix(dice, node):
    """Makes its folder what a backup is whose files were copied at two different times. Gives the older parts."""
    names = {path.relative_to(folder) for folder in (node.data, node.copy) for path in files_in(folder)}
    parts = sorted({name.parts[0] for name in names})
    older = dice.sample(parts, dice.randint(1, len(parts) - 1)) if len(parts) > 1 else []
    for part in older:
        subprocess.run(["rm", "-rf", node.data / part], check=True)
        if (node.copy / part).exists():
            subprocess.run(["cp", "-a", node.copy / part, node.data], check=True)
    return older


class DiskFaults(Faults):
    """Adds to the faults that kill or stop nodes. As with lost disks, only one replica's is damaged at a time."""

    def __init__(self, hazards, *args):
        super().__init__(*args)
        self.hazards, self.foreign = hazards, hazards.root / "foreign"
        self.dice = {node.name: hazards.dice(f"disk of {node.name}") for node in self.network.nodes}
        self.more_dice = {node.name: hazards.dice(f"room and backups of {node.name}") for node in self.network.nodes}
        # The other network's key nodes have seen more blocks than ours had at first, or fewer than they have later.
        shape = ["--operators", 1, "--key-nodes", 1, "--gateways", 1, "--ledger-nodes", 3, "--block-ms", 100]
        try:
            self.network.run("up", "--dir", self.foreign, *shape)
        finally:
            self.network.run("down", "--dir", self.foreign)

    def strike(self, kind, nodes, seconds):
        replicas = self.network.of("ledger")
        is_safe = nodes[0] not in replicas or (len(nodes) == 1 and all(node.is_ready() for node in replicas))
        if kind == "kill" and "full" in self.hazards.names:
            self.fill_disks(nodes)
        if kind not in ("kill", "stop") or not is_safe:
            return super().strike(kind, nodes, seconds)
        start, began, damaged = self.now(), time.monotonic(), {}
        for node in nodes:
            node.check_alive()
            KINDS[kind](node)
        for node in nodes:
            dice, is_rough = self.dice[node.name], "disks" in self.hazards.names
            if is_rough and dice.random() < 0.3:
                self.offer_foreign_folder(node)
            if is_rough and dice.random() < 0.7 and (files := files_in(node.data)):
                # Half of the time by size, since most files are small and say little.
                [path] = dice.choices(files, [1 + it.stat().st_blocks for it in files] if dice.random() < 0.5 else None)
                damaged[node] = path.relative_to(node.data)
                self.hazards.note("damage", [node.name], start, file=str(damaged[node]), way=damage(dice, path))
            elif "backups" in self.hazards.names and (older := mix(self.more_dice[node.name], node)):
                self.hazards.note("mixed backup", [node.name], start, older=older)
        self.calm.wait(seconds - (time.monotonic() - began))
        logged = (nodes[0].dir / "node.log").stat().st_size
        for node in nodes:
            node.start()
        self.hazards.note(kind, [node.name for node in nodes], start)
        if nodes[0] in replicas and damaged:
            self.follow_advice(nodes[0], damaged[nodes[0]], logged)

    def fill_disks(self, nodes):
        """Their writes fail for a while before they are killed. A node may end meanwhile, but not with success."""
        dice, start = self.more_dice[nodes[0].name], self.now()
        if dice.random() < 0.3:
            return
        for node in nodes:
            node.check_alive()
            # With the second, a replica's next block is written only in part.
            log = node.data / "blocks.log"
            node.fill_disk(dice.choice([0, log.stat().st_size + dice.randint(1, 400) if log.exists() else 1 << 16]))
        self.calm.wait(dice.uniform(1, 3))
        for node in nodes:
            if node.process.poll() == 0:
                self.record["mishaps"].append(f"{node.name} exited 0 on a full disk at {start} s")
            node.kill()
        self.hazards.note("full disk", [node.name for node in nodes], start)

    def follow_advice(self, node, file, logged):
        """Only damage to the block log may need a person, and only damage to the index may crash one start."""

        def has_ended():
            return node.process.poll() is not None

        def gives_advice():
            return ADVICE.encode() in (node.dir / "node.log").read_bytes()[logged:]

        until(lambda: node.is_ready() or has_ended() or gives_advice(), 90)
        if file.parts[0] == "index" and has_ended():
            node.start()
        elif file.name == "blocks.log" and until(gives_advice, 3):
            start = self.now()
            node.wipe()
            node.start()
            self.hazards.note("wipe as advised", [node.name], start)

    def offer_foreign_folder(self, node):
        """It must refuse the folder, and leave the data in it alone."""
        theirs = min(self.foreign.glob(f"{node.name.partition('-')[0]}*/data"))
        if not node.data.exists():
            return
        start, own = self.now(), node.data.rename(node.dir / "own-data")
        subprocess.run(["cp", "-a", theirs, node.data], check=True)
        node.start()
        until(lambda: node.process.poll() is not None, 60)
        code = node.process.poll()
        node.kill()
        before, after = contents(theirs), contents(node.data)
        if node.role == "ledger":
            # A replica learns whose folder it has from the index, which it may tidy as it opens it.
            is_refused = code not in (None, 0) and all(before[it] == after.get(it) for it in before if it.parts[0] != "index")
        else:
            is_refused = code == 3 and before == after
        if not is_refused:
            self.record["mishaps"].append(f"{node.name} did not refuse another network's folder at {start} s: exit {code}")
        shutil.rmtree(node.data)
        own.rename(node.data)
        self.hazards.note("foreign folder", [node.name], start)
