#!/usr/bin/env python3
"""A ban that is lifted amid a killed move stays lifted, and the journal's confirmed saves stay."""

import sys

from cell import (
    GUARDIANS,
    ban,
    becomes,
    becomes_whole,
    change,
    found_family,
    has,
    init,
    journal_of,
    kill,
    kill_move_at,
    partition_of,
    save,
    service,
    start,
    summary,
)
from links import CONTROL, need, wake

cells = {"0": init(), "1": ["a1", "b1", "c1"]}
start(*cells["0"])
need(becomes_whole(), summary())
found_family()
change(cells["0"] + cells["1"])
partition = str(partition_of(journal_of("ann")))
for stage, former, new in [("copying", "0", "1"), ("leaving", "1", "0"), ("handed_over", "0", "1")]:
    need(becomes_whole() and ban("a0", "ann"), "the ban is confirmed")
    need(becomes(lambda: wake("ann") == [4]), "the journal is banned")
    if not CONTROL:
        kill_move_at(stage, partition, former, new)
    need(ban("a0", "ann", "--lift"), "the ban is lifted")
    if not becomes(lambda: wake(*GUARDIANS, "ann")[-1] == 0) or not save("ann", stage):
        sys.exit(f"after the lift at {stage}, no save is confirmed: {summary()}")
    need(service("move", partition, "--to", new).returncode == 0, summary())
    for name in cells[former] + cells[new]:
        kill(name), start(name)
        need(becomes_whole(), summary())
    if not becomes(lambda: wake("tablet") == [0]) or not has("tablet", stage):
        sys.exit(f"after the lift at {stage}, the tablet does not get the save: {summary()}")
