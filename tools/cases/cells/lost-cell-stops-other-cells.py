#!/usr/bin/env python3
"""Once a cell has been down for 5 s, a guardian with a ward there still serves its wards in other cells."""

import sys
import time

from cell import (
    GUARDIANS,
    becomes_whole,
    init,
    journal_of,
    kill,
    partition_of,
    save,
    service,
    start,
)
from links import CONTROL, each, found, need, phones, run, state, wake

start(*init(cells=2))
need(becomes_whole(), "the cells are whole")
phones("ann", "bob", *GUARDIANS)
for cell, owner in enumerate(("ann", "bob")):
    found(owner, list(GUARDIANS))
    partition = partition_of(journal_of(owner))
    need(service("move", f"{partition}-{partition}", "--to", str(cell)).returncode == 0, "the move")
need(becomes_whole(), "the cells are whole")
need(wake("ann", "bob", *GUARDIANS) == [0] * 7, "all have synced")

if not CONTROL:
    kill("a1", "b1", "c1")
# The promise is about time: twice its 5 s.
time.sleep(10)
need(save("ann", "note"), "Ann's cell confirms")
# With Bob's cell sound, such a wake takes some milliseconds.
each(lambda guardian: run(guardian, "sync", "--at-most", "4s"), GUARDIANS)
need(wake("ann") == [0], "Ann syncs")
if state("ann", "note") != "acknowledged":
    sys.exit("all five guardians have woken, and Ann's save in the sound cell is still pending")
