#!/usr/bin/env python3
# `--history` gives each value before those that it has replaced, also after a device's `replace-key`.
from hot import *

family("ann", "tablet")

# The trigger: the tablet gets a new key while its first value is pending. No guardian has that value.
if not CONTROL:
    k("tablet", "replace-key"), wake("tablet")
    for _ in range(4):
        each(wake, G)
(
    put("tablet", "note", "first", 600_000),
    wake("tablet"),
    put("tablet", "note", "second"),
    wake("tablet", "ann"),
)
need(
    values("ann", "note", states=True) == [("second", "pending")],
    "the phone has the tablet's saves",
)
put("ann", "note", "third"), put("ann", "note", "fourth")
rounds("ann", "tablet")

shown = {home: values(home, "note", "--history") for home in ("ann", "tablet")}
print(shown)
verdict(all(it == ["fourth", "third", "second", "first"] for it in shown.values()))
