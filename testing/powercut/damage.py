#!/usr/bin/env python3
"""Damages the files of a stopped ledger node at random, and starts it. Exits 1 if it then lacks final data in
silence, answers wrongly, or stops without saying what to do. See README.md."""
import argparse, collections, contextlib, glob, os, pathlib, re, shutil, subprocess, sys, time

from rig import COUNTER, SENDERS, Broken, Rig

PAGE_BYTES = 4096
ADVICE = ["move blocks.end away", "from a backup", "on an empty folder"]


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def read(path):
    return pathlib.Path(path).read_bytes() if os.path.exists(path) else None


def segments(folder: str) -> list:
    """The files of the block log, in order."""
    return glob.glob(f"{folder}/blocks.log") + sorted(glob.glob(f"{folder}/blocks.*.log"))


def damage(rng, folder):
    """Each kind of file is as likely as any other. Returns the kind, the way, and the place."""
    kinds = collections.defaultdict(list)
    for path in sorted(filter(os.path.isfile, glob.glob(f"{folder}/**", recursive=True))):
        kind = re.sub(r"(?<!keyspaces/)\d+", "N", path[len(folder) + 1:])
        if path in segments(folder):
            kind = "blocks.log" if path == segments(folder)[-1] else "blocks.earlier"
        kinds[kind].append(path)
    # The block log is the one file that cannot be rebuilt, so it gets three times the share.
    kind = rng.choice(sorted(kinds) + ["blocks.log"] * 2 * ("blocks.log" in kinds))
    path = rng.choice(kinds[kind])
    with open(path, "r+b") as file:
        data = file.read()
        used = len(data.rstrip(b"\0"))
        way = rng.choice(["zeroed page", "flipped bit", "flipped bit", "lost tail", "zeroed tail", "lost file"]) if used else "lost file"
        # Half of the time near the end, where damage looks most like a crash.
        at = used and (rng.randrange(used) if rng.random() < 0.5 else used - int(used ** rng.random()))
        if way == "zeroed page":
            at -= at % PAGE_BYTES
            os.pwrite(file.fileno(), bytes(min(PAGE_BYTES, len(data) - at)), at)
        elif way == "flipped bit":
            os.pwrite(file.fileno(), bytes([data[at] ^ 1 << rng.randrange(8)]), at)
        elif way == "lost file":
            os.remove(path)
        else:
            file.truncate(at)
            file.truncate(len(data) if way == "zeroed tail" else at)
    return kind, way, f"byte {at} of {used}"


def ask(node, calls):
    replies = [node.batch(calls[at:at + 500], timeout=60) for at in range(0, len(calls), 500)]
    if None in replies:
        raise Broken(f"no answer: {node.log()[-600:]}")
    return [reply for batch in replies for reply in batch]


def questions(rig, node):
    """Calls whose answers never change: every final block by hash, every receipt, and slots of every transaction."""
    numbers = [("eth_getBlockByNumber", hex(number), False) for number in range(node.finalized + 1)]
    blocks = [reply["result"] for reply in ask(node, numbers)]
    hashes = [hash for block in blocks for hash in block["transactions"]]
    slots = [(row << 64) + count for count in range(1, len(hashes) + 1) for row in [1, *rig.rng.sample(range(2, 2000), 5)]]
    return ([("eth_getBlockByHash", block["hash"], False) for block in blocks] + [("eth_getCode", COUNTER, "latest")]
            + [("eth_getTransactionReceipt", hash) for hash in hashes]
            + [("eth_getStorageAt", COUNTER, hex(slot), "latest") for slot in slots])


def start_and_judge(rig, node, calls, answers, harms):
    """Only damage to the block log, or to the file that says how long it is, excuses a refusal or an error."""
    # A replica whose log is merely shorter has an older disk, and must start on it.
    is_shorter = lambda kind, way: len(rig.nodes) > 1 and kind == "blocks.log" and way in ["lost file", "lost tail"]
    is_excused = any(kind.startswith("blocks.") and kind != "blocks.witnessed" and not is_shorter(kind, way) for kind, way, _ in harms)
    log_bytes = list(map(read, segments(node.data)))
    for outcome in ["", "crashes once, then "]:
        goal = node.finalized + 2
        node.start()
        rig.wait("an answer or an exit", lambda: node.has_exited() or node.finalized >= goal)
        if not node.has_exited():
            break
        if any(advice in node.log() for advice in ADVICE):
            if not is_excused or list(map(read, segments(node.data))) != log_bytes:
                raise Broken(f"it refused without need, or changed its log first: {node.log()[-300:]}")
            return outcome + "refuses"
        print(f"    exit {node.process.returncode}: {node.log()[-300:]}", flush=True)
        if not any(kind.startswith("index/") for kind, *_ in harms):
            raise Broken("it crashed, and only damage to the index excuses that")
    else:
        raise Broken("it stopped twice, and did not say what to do")

    # Before any old block is read, which would make it notice.
    admits = b"damaged" in node.http("/readyz")[1] and any(advice in node.log() for advice in ADVICE)
    if admits and not is_excused:
        raise Broken(f"it reported damage to a whole log: {node.log()[-300:]}")
    errors = rig.audit(node)
    # The audit compares nothing after its first error, and that must not hide the loss of the newest blocks.
    promised = [it for it in dict(rig.promised).items() if it[0] <= node.finalized]
    for (number, hash), reply in zip(promised, ask(node, [("eth_getHeaderByNumber", hex(it[0])) for it in promised])):
        if "error" not in reply and (reply["result"] or {}).get("hash") != hash:
            raise Broken(f"block {number} was {hash}, and is now {reply['result']}")
    for call, reply, answer in zip(calls, ask(node, calls), answers):
        if "error" in reply:
            errors.append(reply["error"]["message"])
        elif reply != answer:
            raise Broken(f"{call} gave {reply}, and not {answer}")
    if errors and not admits:
        raise Broken(f"it said that it was ready, and then: {errors[0]}")
    # Each transaction takes one nonce, and adds one to the count.
    block = node.call("eth_blockNumber")
    counts = [("eth_getStorageAt", COUNTER, "0x0", block)] + [("eth_getTransactionCount", it, block) for it in SENDERS]
    count, *nonces = [int(reply["result"], 16) for reply in ask(node, counts)]
    if count != sum(nonces):
        raise Broken(f"the count is {count}, and the nonces are {nonces}")
    return outcome + ("reports damage" if admits else "rebuilds its index" if "rebuilt" in node.log() else "is whole")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--nodes", type=int, choices=[1, 3], default=3)
parser.add_argument("--rounds", type=int, default=100)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--files", type=int, default=1, help="how many to damage in each round")
parser.add_argument("--tables", type=int, default=2, help="how many the index has before the first round")
parser.add_argument("--noise", type=int, default=0, help="bytes that a transaction logs; the log is then in segments of 1 MiB")
args, tally = parser.parse_args(), collections.Counter()
with Rig(args.nodes, args.seed, slots=1_000, can_lose_power=False, noise_bytes=args.noise) as rig:
    try:
        for node in rig.nodes:
            node.start()
        tables = lambda: glob.glob(f"{node.data}/index/keyspaces/1/tables/*")
        rig.wait("the index to write tables", lambda: len(tables()) >= args.tables, patience=600)
        rig.slots = 3
        rig.advance(20)
        calls, whole = questions(rig, node), f"{rig.folder}/whole"
        answers = ask(node, calls)
        for round in range(1, args.rounds + 1):
            node = rig.rng.choice(rig.nodes)
            node.kill()
            time.sleep(0.1)
            copy(node.data, whole)
            shown = dict(rig.promised), rig.finalized, node.finalized
            harms = [damage(rig.rng, node.data) for _ in range(args.files)]
            print(f"round {round}, node {node.seat}: {harms}", flush=True)
            outcome = start_and_judge(rig, node, calls, answers, harms)
            print(f"    {outcome}", flush=True)
            tally[f"{harms[0][0] if args.files == 1 else 'several'}: {outcome}"] += 1
            if outcome.endswith(("refuses", "reports damage")):
                node.kill()
                time.sleep(0.1)
                copy(whole, node.data)
                if args.nodes == 1:
                    # What a lone node added meanwhile is gone with the damaged folder, and its witnesses must forget that.
                    with contextlib.suppress(FileNotFoundError):
                        os.remove(f"{node.data}/blocks.witnessed")
                    for witness in rig.witnesses:
                        witness.kill()
                        witness.disk.replace()
                        witness.start()
                    rig.promised, rig.finalized, node.finalized = shown
                node.start()
                rig.advance(1)
        print(f"HELD for {args.rounds} rounds: {dict(sorted(tally.items()))}")
    except Broken as fault:
        print(f"BROKEN: {fault}\nafter {dict(sorted(tally.items()))}")
        # Off by default. Gain: the disks of a failed run can be read afterwards. Not measured. Why off: they take disk.
        # Turn on: to look into a failure. No journal entry covers it.
        if os.environ.get("KEEP"):
            shutil.copytree(node.disk.root, os.environ["KEEP"])
        sys.exit(1)
