#!/usr/bin/env python3
"""A move that is killed and run again leaves its journals current, though `init` ran in between."""

import sys

from cell import (
    becomes,
    becomes_whole,
    change,
    found_family,
    has,
    init,
    journal_of,
    kill_move_at,
    partition_of,
    save,
    service,
    start,
    summary,
)
from links import CONTROL, need, wake

names = init()
start(*names)
need(becomes_whole(), summary())
found_family()
change(names + ["a1", "b1", "c1"])
partition = str(partition_of(journal_of("ann")))
for stage, former, new in [("copying", "0", "1"), ("leaving", "1", "0"), ("handed_over", "0", "1")]:
    need(becomes_whole() and becomes(lambda: save("ann", "note")), "the cell confirms")
    need(save("ann", stage), "the save is confirmed")
    kill_move_at(stage, partition, former, new)
    if not CONTROL and service("init").returncode != 0:
        sys.exit(f"init fails at {stage}: {summary()}")
    if service("move", partition, "--to", new).returncode != 0:
        sys.exit(f"the move does not go on from {stage}: {summary()}")
    # No guardian wakes, so none can close a gap.
    if not becomes(lambda: wake("tablet") == [0]) or not has("tablet", stage):
        sys.exit(f"after init at {stage}, the tablet does not get the save: {summary()}")
