#!/usr/bin/env python3
# `succeed` needs about as much room for another device's pending batches as for as many single saves.
from hot import *

family("ann", "tablet", relays=1)
keys, width = 1024, 4 if CONTROL else 256
for first in range(0, keys, width):
    k("tablet", "apply", *[w for i in range(first, first + width) for w in ("--put", f"k{i}", "v")])
wake("tablet", "ann")
k("ann", "succeed")
taken = k("ann", "status")["own"]["bytes"]
print(f"{keys} orphans take {taken} bytes")
verdict(taken < 1024 * keys)
