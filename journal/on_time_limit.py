#!/usr/bin/env python3
"""How many saves of scenarios/machines/cell.toml can be on time, with phones 60 ms away.

It prints the table in journal/a-commits-waits.md. Times are seconds from the start of a load.
"""

import math
import random
import statistics

Windows = list[tuple[float, float]]

ROUND_TRIP = 0.06
STEPS = (0.0, 0.025, 0.05, 0.08)
# Each load's period of wakes, their length, and its own.
LOADS = ((69.9, 20.0, 20.0), (279.8, 90.0, 60.0))
GUARDIANS, QUORUM = 5, 3
SAVES = 20_000


def draw(rng: random.Random, period: float, length: float, seconds: float) -> Windows:
    """One window in each period, at a random place."""
    first = -rng.uniform(0, period)
    starts = (first + count * period + rng.uniform(0, period - length) for count in range(2))
    return [(start, min(seconds, start + length)) for start in starts]


def online(windows: Windows, after: float, lead: float = 0.0) -> tuple[float, float]:
    """The first time from `after` on that is at least `lead` into a window, and that one's end."""
    times = ((max(start + lead, after), end) for start, end in windows)
    return next(((at, end) for at, end in times if at < end), (math.inf, math.inf))


def acknowledged(
    at: float, device: Windows, guardians: list[Windows], trip: float, step: float
) -> tuple[float, float]:
    """When a save is acknowledged, and the end of that window."""
    way, first_answer = trip + 2 * step, 3 * trip + step
    sent = online(device, at, 2 * trip)[0]
    held = sorted(online(windows, sent + way, first_answer)[0] for windows in guardians)
    return online(device, held[QUORUM - 1] + way, first_answer)


def play(load: tuple[float, float, float], step: float) -> str:
    rng, on_time = random.Random(1), 0
    waits: list[float] = []
    while len(waits) < SAVES:
        device, at = draw(rng, *load), rng.uniform(0, load[2])
        guardians = [draw(rng, *load) for _ in range(GUARDIANS)]
        floor, until = acknowledged(at, device, guardians, 0, 0)
        if online(device, at)[0] == at and floor < math.inf:
            done = acknowledged(at, device, guardians, ROUND_TRIP, step)[0]
            on_time += done <= until
            waits.append(done - floor)
    return f"{on_time / SAVES:.1%} | {statistics.median(waits):.2f} s"


if __name__ == "__main__":
    for step in STEPS:
        print(f"| {step * 1000:.0f} |", " | ".join(play(load, step) for load in LOADS), "|")
