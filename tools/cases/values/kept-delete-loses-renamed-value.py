#!/usr/bin/env python3
# `orphans --keep` keeps a batch whole, and no later orphan that it was not given.
from hot import *

family("ann", "tablet")
put("ann", "film", "old", 200_000), rounds("ann", "tablet", count=1)

# These saves come before the tablet accepts a new seat, so they stay orphans.
k("ann", "devices", "remove", "tablet"), rounds("ann")
k("tablet", "rename", "film", "wedding")
k("tablet", "apply", "--put", "first", "1", "--put", "index", "1")
k("tablet", "apply", "--put", "second", "2", "--put", "index", "2")
links.add_device("ann", "tablet"), rounds("ann", "tablet")
need(k("tablet", "status")["own"]["orphaned_saves"] == 5, "the tablet has five orphans")


def settled():
    rounds("tablet", "ann", count=2)
    return {
        key: values("ann", key, "--settled")
        for key in ("film", "wedding", "first", "second", "index")
    }


# The trigger: only the old name and a part of the earlier batch are chosen.
for key in () if CONTROL else ("film", "first"):
    run("tablet", "orphans", "--keep", key)
part = settled()
k("tablet", "orphans", "--keep")
whole = settled()
print(f"after a part: {part}; after all: {whole}")
verdict(
    "old" in part["film"] + part["wedding"]
    and not (part["first"] or part["second"])
    and whole == {"film": [], "wedding": ["old"], "first": ["1"], "second": ["2"], "index": ["2"]}
)
