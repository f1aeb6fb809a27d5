#!/usr/bin/env python3
"""Estimates the least median wait of an online save that two pushes an hour allow.

Usage: tools/push_bound.py SCRIPT, for a script with a `pushes` line. It keeps the script's saves, guardians
and own wakes, and draws the pushes that arrive. Nothing but the one save competes for them.

  busy   Each guardian is pushed every 30 minutes, as one must be that always has a save waiting.
  idle   Each guardian has both its pushes left when the save is made, as with one ward.

Either way the device has both its pushes left when the quorum is complete.
"""

import bisect
import itertools
import json
import math
import random
import statistics
import sys
from collections.abc import Iterator
from pathlib import Path

HOUR = 3600


def in_pairs(start: float) -> Iterator[float]:
    return (start + index // 2 * HOUR for index in itertools.count())


def evenly(start: float) -> Iterator[float]:
    return itertools.count(start - random.uniform(0, HOUR / 2), HOUR / 2)


def main() -> None:
    lines = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    windows = {it["phone"]: it["online"] for it in lines if "online" in it}
    identities = {it["identity"]: it for it in lines if "identity" in it and "do" not in it}
    service = next(it for it in lines if it.get("do") == "pushes")

    def woken(phone: str, start: float, pushes: Iterator[float]) -> float:
        index = bisect.bisect(windows[phone], start, key=lambda window: window[1])
        first = max(start, windows[phone][index][0]) if windows[phone][index:] else math.inf
        for sent in pushes:
            if sent > min(first, start + 72 * HOUR):
                break
            arrival = sent + random.uniform(0, service["within_s"])
            if arrival >= start and random.uniform(0, 100) < service["percent"]:
                first = min(first, arrival)
        return first

    saves = [it for it in lines if it.get("do") in ("put", "delete")]
    saves = [it for it in saves if woken(it["phone"], it["at"], iter(())) == it["at"]]
    random.seed(0)
    for name, plan in (("busy", evenly), ("idle", in_pairs)):
        waits = []
        for save in saves:
            identity, at = identities[save["identity"]], save["at"]
            held = sorted(woken(guardian, at, plan(at)) for guardian in identity["guardians"])
            quorum = held[identity.get("threshold", 3) - 1]
            waits.append(woken(save["phone"], quorum, in_pairs(quorum)) - at)
        print(f"{name}: {statistics.median(waits) / 60:.1f} minutes")


if __name__ == "__main__":
    main()
