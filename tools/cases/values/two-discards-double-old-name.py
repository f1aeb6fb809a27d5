#!/usr/bin/env python3
# If two devices discard the same new name, the old name keeps its one value, and its orphan can be discarded (P97).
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


family("ann", "laptop", "tablet")
put("ann", "will", "first"), rounds("ann", "laptop", "tablet", count=1)
k("tablet", "rename", "will", "will2"), remove_tablet()
for home in ("ann",) if CONTROL else ("ann", "laptop"):
    k(home, "orphans", "--discard", "will2")
rounds("ann", "laptop", count=1)
got, done = values("ann", "will"), run("ann", "orphans", "--discard")
print(got, done.returncode)
verdict(got == ["first"] and done.returncode == 0)
