"""A stranger with gas money, who crowds blocks with logs and outbids everyone."""

import subprocess

import ledger

GWEI = 10**9
LOG_BYTES = 1 << 20


def loud_code(topics):
    """Creation code that logs two megabytes under one of a payroll's own topics."""
    pushes = "".join("7f" + topic[2:].rjust(64, "0") for topic in reversed(topics))
    return "0x" + f"{pushes}62{LOG_BYTES:06x}5f{0xA0 + len(topics):x}" * 2


def crowd_blocks(hazards, office):
    dice, key = hazards.dice("bidders"), office.keys[hazards.bidder].read_text().strip()
    while not hazards.calm.wait(dice.uniform(5, 20)):
        leader, start, firm = office.witness.leader(), hazards.now(), dice.choice(office.firms)
        if not leader:
            continue
        tip, landed = dice.choice([0, GWEI, 50 * GWEI]), 0
        topics = [dice.choice(list(ledger.TOPICS)), hex(firm.run), dice.choice(firm.workers)]
        command = ["cast", "send", "--async", "--rpc-url", leader.url, "--private-key", key, "--gas-limit", "25000000"]
        command += ["--gas-price", str(tip + 1000), "--priority-gas-price", str(tip)]
        try:
            nonce = int(ledger.call(leader.url, "eth_getTransactionCount", hazards.bidder, "latest"), 16)
            # The first goes last, so that all can run in one block.
            for offset in reversed(range(dice.randint(1, 6))):
                words = ["--nonce", str(nonce + offset), "--create", loud_code(topics)]
                landed += subprocess.run(command + words, capture_output=True, timeout=10).returncode == 0
        except (*ledger.FAILURES, subprocess.TimeoutExpired):
            pass
        hazards.note("crowded block", [], start, tip=tip, landed=landed)
