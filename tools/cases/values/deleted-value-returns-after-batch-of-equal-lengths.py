#!/usr/bin/env python3
# An acknowledged delete holds in a recovery, if no batch has moved or deleted that key's value.
from hot import G, family, large, metered, put, recover, rounds, values, verdict
from links import CONTROL, k, need

family("ann")
put("ann", "page1", "old1", 200_000), put("ann", "page2", "old2", 200_000), rounds("ann")
size = 200_001 if CONTROL else 200_000
# Both pages get new contents. Nothing moves.
k("ann", "apply", "--file", "page1", large("new1", size), "--file", "page2", large("new2", size))
k("ann", "delete", "page1"), put("ann", "page2", "short"), put("ann", "later", "x")
for _ in range(2):
    metered("ann"), metered(*G)
metered("ann")
need(
    values("ann", "later", states=True) == [("x", "acknowledged")],
    "the small saves are acknowledged",
)
print("settled on ann:", values("ann", "page1", "--settled"), values("ann", "page2", "--settled"))
recover("new", "ann", G[:3])
found = values("new", "page1"), values("new", "page2")
print("recovered:", found)
verdict(found == ([], ["short"]))
