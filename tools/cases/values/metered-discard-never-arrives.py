#!/usr/bin/env python3
# The discard of a renamed photo's new name reaches the other devices over metered links, as a delete does (P24, P118).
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
put("ann", "will", "first", 300_000), rounds("ann", "laptop", "tablet", count=1)
k("tablet", "rename", "will", "will2"), remove_tablet()
k("ann", *(("delete",) if CONTROL else ("orphans", "--discard")), "will2")
for _ in range(2):
    metered("ann"), metered(*G)
metered("ann", "laptop")
print(
    "ann's will:",
    values("ann", "will", states=True),
    "laptop's will2:",
    values("laptop", "will2", states=True),
)
verdict(values("laptop", "will2") == [])
