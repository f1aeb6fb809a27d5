#!/usr/bin/env python3
"""If a move's new cell is lost after the handover, the saves that the former cell still has are kept."""

import sys

from cell import (
    GUARDIANS,
    becomes_whole,
    change,
    found_family,
    has,
    init,
    journal_of,
    kill,
    move_until,
    partition_of,
    save,
    service,
    start,
    summary,
)
from links import CONTROL, need, wake

former, new = init(), ["a1", "b1", "c1"]
start(*former)
need(becomes_whole(), summary())
found_family()
change(former + new)
need(becomes_whole() and save("ann", "note"), "the save is confirmed")
move = (str(partition_of(journal_of("ann"))), "--to", "1")
if not CONTROL:
    # The command may get further before it dies.
    while not move_until("handed_over", *move):
        need(service("move", move[0], "--to", "0").returncode == 0, "the partition moves back")
kill(*new)
change(former + [f"{name}x" for name in new], "--lost", "1")
need(becomes_whole() and service("move", *move).returncode == 0, summary())
if wake(*GUARDIANS, "tablet")[-1] != 0 or not has("tablet", "note"):
    sys.exit("a cell that was whole has dropped the last copies of a confirmed save")
