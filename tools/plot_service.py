#!/usr/bin/env python3
"""Draws the service's two plots from what `kinfold fleet report` printed. It needs matplotlib.

python3 tools/plot_service.py loss docs/site-loss.png loss.txt "Power lost" "Cut off"
python3 tools/plot_service.py cells docs/cells.png one.txt "One cell" four.txt "Four cells"
"""

import math
import re
import sys
from pathlib import Path

from matplotlib import pyplot
from matplotlib.figure import Figure

SIZE = (10, 3.5)


def loads(path: str) -> list[str]:
    sections = Path(path).read_text(encoding="utf-8").split("\n\n")
    return [section for section in sections if re.match(r"Phase \d+: load", section)]


def number(text: str) -> float:
    """A figure of the report. Waits are in seconds."""
    digits, _, unit = text.replace(",", "").partition(" ")
    return math.inf if digits == "never" else float(digits) / (1000 if unit == "ms" else 1)


def draw_loss(path: str, *titles: str) -> Figure:
    figure, (panels,) = pyplot.subplots(1, len(titles), figsize=SIZE, sharey=True, squeeze=False)
    for panel, title, load in zip(panels, titles, loads(path), strict=True):
        rows = re.findall(r"upload online from (\d+) s +p50 (.+?), p99 (.+?), ", load)
        starts, *waits = zip(*(map(number, row) for row in rows), strict=True)
        for label, line in zip(("median", "99th percentile"), waits, strict=True):
            panel.plot(starts, line, marker=".", label=label)
        panel.set(title=title, xlabel="When it was saved, seconds into the load")
    panels[0].set(ylabel="Seconds until a save is confirmed", ylim=0)
    panels[0].legend()
    return figure


def draw_cells(*paths_and_labels: str) -> Figure:
    figure, panels = pyplot.subplots(1, 2, figsize=SIZE)
    measures = {
        "Saves on time, %": r"on time .*\((.+)%",
        "Median wait over the floor, seconds": r"over floor +p50 (.+?), ",
    }
    for panel, (title, pattern) in zip(panels, measures.items(), strict=True):
        for path, label in zip(paths_and_labels[::2], paths_and_labels[1::2], strict=True):
            rates, values = (
                [number(re.findall(wanted, load)[0]) for load in loads(path)]
                for wanted in (r"each second +(\S+) facts", pattern)
            )
            panel.plot(rates, values, marker=".", label=label)
        panel.set(title=title, xlabel="Saves a second", xlim=0, ylim=0)
    panels[0].legend()
    return figure


if __name__ == "__main__":
    kind, target, *words = sys.argv[1:]
    drawn = draw_loss(*words) if kind == "loss" else draw_cells(*words)
    drawn.tight_layout()
    drawn.savefig(target, dpi=90)
