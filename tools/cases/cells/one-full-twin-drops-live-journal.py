#!/usr/bin/env python3
"""A cell keeps the confirmed saves of an identity that was never deleted, though one of its relays is past its limit."""

from olddraft import found_with_snapshot, put_back  # isort: skip

import os
import sys

from cell import becomes, becomes_whole, dial_only, has, init, own_settings, save, start, status
from links import CONTROL, need, run

# As a smaller disk would: a relay's limit is half of its disk at most.
if not CONTROL:
    own_settings["c0"] = f", limits = {{ total_bytes_max = {2 << 20} }}"
start(*init())
need(becomes_whole(), "the cell is whole")
found_with_snapshot()
dial_only("ann", "a0"), dial_only("tablet", "b0")
need(save("ann", "photo", os.urandom(3 << 20)) and save("ann", "note"), "the saves are confirmed")
need(becomes(lambda: status()["c0"]["held_bytes"] > 3 << 20), "all three have them")

put_back()
dial_only("ann", "c0")
run("ann", "sync", "--at-most", "5s")

print(run("tablet", "sync", "--at-most", "10s").stderr.decode())
if not (has("tablet", "note") and has("tablet", "photo")):
    sys.exit(
        f"the confirmed saves are gone: { {name: it['held_bytes'] for name, it in status().items()} }"
    )
