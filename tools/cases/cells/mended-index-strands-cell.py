#!/usr/bin/env python3
"""A cell that has mended one relay's damaged index is whole again after all three restart."""

import sys
import time

from cell import becomes_whole, init, kill, start, summary
from links import CONTROL, D, need

names = init()
start(*names)
need(becomes_whole(), summary())
kill("a0")
if not CONTROL:
    with open(f"{D}/a0/data/mailboxes/index", "r+b") as index:
        index.write(b"k")
start("a0")
need(becomes_whole(), summary())
time.sleep(3)
kill(*names)
start(*names)
is_whole = becomes_whole(20)
print(summary())
sys.exit(0 if is_whole else 1)
