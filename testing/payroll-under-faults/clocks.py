"""Sets the time of day of some nodes wrong for a while, through `clock.c`."""

import subprocess
from pathlib import Path

OFFSETS_S = [90, 2400, 7200, 366 * 86_400]


def set_offset(node, seconds):
    """Gives how often the node read the time under the last offset."""
    with open(node.dir / "clock", "r+b") as file:
        misreadings = int.from_bytes(file.read()[8:], "little")
        file.seek(0)
        file.write(seconds.to_bytes(8, "little", signed=True) + bytes(8))
    return misreadings


def give_to(nodes, root):
    if nodes:
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", root / "clock.so", Path(__file__).with_name("clock.c")], check=True)
    for node in nodes:
        (node.dir / "clock").write_bytes(bytes(16))
        node.command = ["env", f"LD_PRELOAD={root / 'clock.so'}", f"CLOCK_OFFSET={node.dir / 'clock'}", *node.command]
    return nodes


def set_wrong(hazards):
    dice = hazards.dice("clocks")
    while not hazards.calm.wait(dice.uniform(3, 15)):
        role, start = dice.choice(sorted({node.role for node in hazards.clocks})), hazards.now()
        nodes = [node for node in hazards.clocks if node.role == role]
        struck, offset = dice.sample(nodes, dice.choice([1, len(nodes)])), dice.choice(OFFSETS_S) * dice.choice([1, -1])
        for node in struck:
            set_offset(node, offset)
        hazards.calm.wait(dice.uniform(1, 6))
        landed = sum(set_offset(node, 0) for node in struck)
        # The registrar seldom asks the time, so it often misses a wrong one.
        evidence = {} if role == "registrar" else {"landed": landed}
        hazards.note("wrong clock", [node.name for node in struck], start, offset=offset, **evidence)
