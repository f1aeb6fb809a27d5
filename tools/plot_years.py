#!/usr/bin/env python3
"""Draws the lines of the ten-year benchmark. It needs matplotlib.

cargo bench -p kinfold-core --bench ten_years > years.csv
python3 tools/plot_years.py years.csv docs/ten-years.png
"""

import csv
import sys

from matplotlib import pyplot

# Each panel's title, what its unit is in the CSV's, and its lines.
PANELS: list[tuple[str, float, dict[str, str]]] = [
    ("An epoch on a guardian, KB", 1e3, {"epoch_bytes": "mean"}),
    (
        "The median wake, KB",
        1e3,
        {"guardian_median_wake_bytes": "guardian", "device_median_wake_bytes": "device"},
    ),
    (
        "A wake, ms",
        1e3,
        {
            "guardian_median_wake_us": "guardian, median",
            "device_median_wake_us": "device, median",
            "guardian_mean_wake_us": "guardian, mean",
            "device_mean_wake_us": "device, mean",
        },
    ),
    (
        "The vault at its largest, KB",
        1e3,
        {"guardian_vault_bytes": "guardian", "device_vault_bytes": "device"},
    ),
    ("A guardian's rows at their largest, MB", 1e6, {"disk_bytes": "guardian"}),
    ("What a recovery fetches, MB", 1e6, {"recovery_bytes": "the year's last"}),
]


def main(source: str, picture: str) -> None:
    with open(source, newline="") as lines:
        # The last line is the first year again.
        years = list(csv.DictReader(lines))[:-1]
    numbers = [int(year["year"]) for year in years]
    figure, grid = pyplot.subplots(2, 3, figsize=(12, 6), layout="constrained")
    for axes, (title, unit, names) in zip(grid.flat, PANELS, strict=True):
        for column, name in names.items():
            axes.plot(numbers, [int(year[column]) / unit for year in years], ".-", label=name)
        axes.set(title=title, xlabel="Year", xticks=numbers, ylim=(0, 1.6 * axes.dataLim.y1))
        axes.grid(alpha=0.3)
        if len(names) > 1:
            axes.legend()
    figure.savefig(picture, dpi=90)


if __name__ == "__main__":
    main(*sys.argv[1:])
