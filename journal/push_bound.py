#!/usr/bin/env python3
"""Estimates the median wait of an online save that two pushes an hour allow.

Usage: journal/push_bound.py SCRIPT, for a script with a `pushes` line. It keeps the script's saves, guardians
and own wakes, and draws the pushes that arrive. There are no operations, and no turn is wasted: each guardian
is pushed every 30 minutes, and a device as soon as its saves have their quorum and it has a turn.

  spread    Each guardian has its own minute of the half hour, as with a real relay.
  together  All guardians are pushed in the same second.
  fresh     As `spread`, but a device always has both turns left, which no real budget allows.
"""

import bisect
import json
import math
import random
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

HOUR = 3600
DRAWS = 6

Windows = list[list[float]]


class Save(NamedTuple):
    uploaded: float
    quorum: float
    is_online: bool


def next_online(windows: Windows, at: float) -> float:
    index = bisect.bisect(windows, at, key=lambda window: window[1])
    return max(at, windows[index][0]) if index < len(windows) else math.inf


class Model:
    def __init__(self, path: Path) -> None:
        lines = [json.loads(line) for line in path.read_text().splitlines()]
        self.windows = {it["phone"]: it["online"] for it in lines if "online" in it}
        self.identities = {it["identity"]: it for it in lines if "devices" in it}
        self.saves = [it for it in lines if it.get("do") in ("put", "delete")]
        self.service = next(it for it in lines if it.get("do") == "pushes")
        self.end = lines[-1]["at"]

    def arrival(self, sent: float) -> float:
        arrives = random.uniform(0, 100) < self.service["percent"]
        return sent + random.uniform(0, self.service["within_s"]) if arrives else math.inf

    def with_beats(self, guardian: str, first: float) -> Windows:
        arrivals = (self.arrival(first + at) for at in range(0, int(self.end), HOUR // 2))
        woken = [[at, at + self.service["wake_s"]] for at in arrivals if at < math.inf]
        return sorted(self.windows[guardian] + woken, key=lambda window: window[1])

    def device_waits(self, phone: str, saves: list[Save], is_fresh: bool) -> Iterator[float]:
        sent, woken = [-math.inf] * 2, -math.inf
        for save in saves:
            if save.quorum > woken or is_fresh:
                due = save.quorum
                if is_fresh:
                    sent = [-math.inf] * 2
                else:
                    for later in saves:
                        due = max(due, later.quorum) if later.uploaded <= due else due
                woken = next_online(self.windows[phone], save.quorum)
                gap = self.service["within_s"]
                while (at := max(due, sent[-2] + HOUR, sent[-1] + gap)) < min(woken, self.end):
                    sent.append(at)
                    woken = min(woken, self.arrival(at))
            if save.is_online:
                yield woken - save.uploaded

    def waits(self, spread: float, is_fresh: bool) -> Iterator[float]:
        guardians = sorted({name for it in self.identities.values() for name in it["guardians"]})
        awake = {name: self.with_beats(name, random.uniform(0, spread)) for name in guardians}
        devices = defaultdict(list)
        for step in self.saves:
            identity, at = self.identities[step["identity"]], step["at"]
            uploaded = next_online(self.windows[step["phone"]], at)
            held = sorted(next_online(awake[name], uploaded) for name in identity["guardians"])
            quorum = held[identity.get("threshold", 3) - 1]
            devices[step["phone"]].append(Save(uploaded, quorum, uploaded == at))
        for phone, saves in devices.items():
            if phone in awake and not is_fresh:
                online = (it for it in saves if it.is_online)
                yield from (next_online(awake[phone], it.quorum) - it.uploaded for it in online)
            else:
                yield from self.device_waits(phone, saves, is_fresh)


def main() -> None:
    model = Model(Path(sys.argv[1]))
    random.seed(0)
    plans = {"spread": (HOUR / 2, False), "together": (0.0, False), "fresh": (HOUR / 2, True)}
    for name, plan in plans.items():
        medians = [statistics.median(model.waits(*plan)) / 60 for _ in range(DRAWS)]
        low, mean, high = min(medians), statistics.mean(medians), max(medians)
        print(f"{name}: {mean:.1f} minutes, from {low:.1f} to {high:.1f} in {DRAWS} draws")


if __name__ == "__main__":
    main()
