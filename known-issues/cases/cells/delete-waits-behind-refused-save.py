#!/usr/bin/env python3
"""A cell at `total_bytes_max` takes a delete, also from the device that has just heard `full`."""

import os
import sys

from cell import GUARDIANS, becomes_whole, found_family, has, init, save, start, summary
from links import CONTROL, k, need, wake

start(*init(settings="limits.total_bytes_max = 2000000"))
need(becomes_whole(), summary())
found_family()
need(any(not save("ann", f"p{i}", os.urandom(60000)) for i in range(99)), "the cell fills")
wake(*GUARDIANS, "tablet")
deleter, other = ("tablet", "ann") if CONTROL else ("ann", "tablet")
need(has(other, "p1"), "both have the value")
k(deleter, "delete", "p1")
for _ in range(3):
    print(wake(deleter, *GUARDIANS, other))
if has(other, "p1"):
    sys.exit("the delete never gets through")
