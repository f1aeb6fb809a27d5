#!/usr/bin/env python3
"""A ban ends when it is lifted, though its journal has moved to another cell."""

import sys

from cell import ban, becomes, becomes_whole, change, found_family, init, service, start
from links import CONTROL, need, wake

names = init()
start(*names)
need(becomes_whole(), "the cell is whole")
found_family()
names += ["a1", "b1", "c1"]
change(names)
need(ban("a0", "ann") and becomes(lambda: wake("ann") == [4]), "the journal is banned")
if not CONTROL:
    need(becomes_whole() and service("balance", "--empty", "0").returncode == 0, "it moves")
for name in names:
    ban(name, "ann", "--lift")
sys.exit(0 if becomes(lambda: wake("ann") != [4], 15) else "no relay lists it, and it stays banned")
