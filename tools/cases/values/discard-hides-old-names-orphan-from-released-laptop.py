#!/usr/bin/env python3
# Discarding one key's orphan leaves another key's orphan on a device of 1f96463d too (P2, P25).
import hot
from hot import *

short = lambda *homes: each(lambda home: hot.run(home, "sync", "--at-most", "1s"), homes)


def remove_tablet():
    k("ann", "devices", "remove", "tablet"), wake("ann"), links.relay_down(1)
    for _ in range(10):
        if "tablet" not in devices("ann"):
            break
        short(*G), short("ann")
    links.relay_up(1), links.relay_down(0), short("tablet"), short("ann"), links.relay_up(0)
    rounds("ann", "laptop", count=1)
    need(values("ann", "will2", states=True) == [("first", "orphaned")], "the orphan")


def run(home, *words, data=None):
    program = os.environ["KINFOLD_CELLS"] if home == "laptop" and not CONTROL else K
    return subprocess.run(
        [program, "--home", f"{D}/{home}", "--json", "--quiet", *words],
        input=data,
        capture_output=True,
    )


links.run = hot.run = run
family("ann", "laptop", "tablet")
put("ann", "will", "first"), rounds("ann", "laptop", "tablet", count=1)
k("tablet", "apply", "--put", "will2", "first", "--put", "will", "fresh"), remove_tablet()
need(values("laptop", "will") == ["first", "fresh"], "the laptop's orphan")
k("ann", "orphans", "--discard", "will2"), rounds("ann", "laptop", count=1)
got = [values(home, "will") for home in ("ann", "laptop")]
print("ann, laptop:", got)
verdict(got[0] == got[1])
