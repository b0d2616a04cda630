#!/usr/bin/env python3
"""Plot answers against offered load, from reports of scenarios/ramp.toml.

    ramp.py "eight-core gateways=a.json" "two-core gateways=b.json" > ramp.svg
"""

import json
import sys
import tomllib
from pathlib import Path

FLOODS = tomllib.loads((Path(__file__).parent.parent / "scenarios/ramp.toml").read_text())["flood"]
# A report counts the plaintexts of each five seconds.
BUCKET_S = 5
LEFT, RIGHT, TOP, BOTTOM = 70, 700, 20, 320
MOST_OFFERED, MOST_ANSWERED = 30_000, 15_000
COLOURS = ["#1f4e9c", "#64b5cd", "#55a868", "#c44e52", "#8172b3"]


def steps(report):
    """The old values offered in each step, and all plaintexts verified during it, payslips included."""
    rates = report["decryptions_per_s_by_time"]
    for flood in FLOODS:
        during = rates[flood["at_s"] // BUCKET_S : (flood["at_s"] + flood["for_s"]) // BUCKET_S]
        yield flood["per_s"], round(sum(during) / len(during))


def at(offered, answered):
    return LEFT + (RIGHT - LEFT) * offered / MOST_OFFERED, BOTTOM - (BOTTOM - TOP) * answered / MOST_ANSWERED


def text(x, y, words, anchor="middle", colour="#333"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(points, style):
    return f'<polyline points="{" ".join("%.0f,%.0f" % at(*point) for point in points)}" fill="none" {style}/>'


def main():
    parts = ['<rect width="100%" height="100%" fill="white"/>']
    for answered in range(0, MOST_ANSWERED + 1, 5_000):
        parts += [line([(0, answered), (MOST_OFFERED, answered)], 'stroke="#ddd"')]
        parts += [text(LEFT - 8, at(0, answered)[1] + 4, f"{answered:,}", "end")]
    parts += [text(at(offered, 0)[0], BOTTOM + 18, f"{offered:,}") for offered in range(0, MOST_OFFERED + 1, 5_000)]
    parts += [text((LEFT + RIGHT) / 2, BOTTOM + 40, "Answers a second, by the old values offered a second (emulated)")]
    parts += [line([(0, 0), (MOST_ANSWERED, MOST_ANSWERED)], 'stroke="#999" stroke-dasharray="4"')]
    for row, (argument, colour) in enumerate(zip(sys.argv[1:], COLOURS)):
        name, path = argument.split("=")
        report = json.loads(Path(path).read_text())
        label = f"{name}, seed {report['seed']}: payslip p99 {report['wait_s']['payslip']['p99']:.2f} s"
        print(label, *steps(report), file=sys.stderr)
        parts += [line(steps(report), f'stroke="{colour}" stroke-width="2"')]
        parts += [text(LEFT + 95, BOTTOM - 12 - 16 * row, label, "start", colour)]
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 740 375" font-family="sans-serif" font-size="12">')
    print(*parts, "</svg>", sep="\n")


if __name__ == "__main__":
    main()
