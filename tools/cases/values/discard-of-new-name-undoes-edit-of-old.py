#!/usr/bin/env python3
# Discarding the orphan of one key neither brings back nor prefers a value of another key that an acknowledged save has replaced.
from hot import *

ACT = os.environ.get("ACT", "put will second")
family("ann", "laptop", "tablet")
put("ann", "will", "first"), rounds("ann", "laptop", "tablet", count=1)
k("tablet", "apply", "--put", "will2", "first", "--delete", "will")
# The tablet is removed while its rename is pending.
k("ann", "devices", "remove", "tablet"), wake("ann")
links.relay_down(1)
short = lambda *homes: each(lambda home: run(home, "sync", "--at-most", "1s"), homes)
for _ in range(10):
    if devices("ann") == ["ann", "laptop"]:
        break
    short(*G), short("ann")
links.relay_up(1), links.relay_down(0), short("tablet"), short("ann"), links.relay_up(0)
rounds("ann", "laptop", count=1)
need(values("ann", "will2", states=True) == [("first", "orphaned")], "the orphan")
k("laptop", *ACT.split()), rounds("laptop", count=1)
want = values("laptop", "will", "--settled", states=True)
print("the laptop has:", want)
if CONTROL:
    wake("ann")
k("ann", "orphans", "--discard", "will2")
rounds("ann", "laptop", count=2)
recover("next", "ann", G[:3])
got = {home: values(home, "will", states=True) for home in ("next",)}
print("after the discard of will2:", got)
verdict(all(it == want for it in got.values()))
