#!/usr/bin/env python3
"""If a move's former cell loses its disks, the new cell's older copy lets nobody catch up without an acknowledged save."""

import sys

from links import CONTROL
from moving import (
    acknowledge,
    await_arrival,
    empty_disks,
    judge,
    must,
    stop_move_at,
    two_cells,
    whole,
)

move, former, new = two_cells()
if not CONTROL:
    # A real copy takes hours. Killing the command only keeps this one open.
    stop_move_at(("copying", "leaving"), move, former)
    await_arrival(new, "copied")
acknowledge("note")
empty_disks(*former), whole()
must("move", *move), whole()
sys.exit(judge("note"))
