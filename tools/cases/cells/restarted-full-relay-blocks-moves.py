#!/usr/bin/env python3
"""Partitions can be moved off a cell whose disks are full, also after one of its relays has restarted."""

from machines import fill_disk, operate, small_disk, stop

import sys

from cell import becomes, change, found_family, init, save, start, summary
from links import CONTROL, need
from operating import whole

names = init()
for name in names:
    small_disk(name, "size=48m"), start(name)
whole(), found_family()
need(save("ann", "note"), "the note is confirmed")
fill_disk("a0")
change([*names, "a1", "b1", "c1"])
need(becomes(lambda: "the disk is full" in summary()), summary())
if not CONTROL:
    stop("a0"), start("a0")
code, said = operate("balance", "--empty", "0", seconds=45)
print(f"{summary()}`balance` exits with {code}: {said.splitlines()[-1]}")
sys.exit(0 if code == 0 else 1)
