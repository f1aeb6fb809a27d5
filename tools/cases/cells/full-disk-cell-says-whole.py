#!/usr/bin/env python3
"""While `service status` calls a cell whole, any one relay may be restarted. That must hold if a twin's disk is full."""

from machines import fill_disk, saves, small_disk, stop

import os
import sys

from cell import becomes, becomes_whole, found_family, init, save, start, status, summary
from links import CONTROL, need

names = init()
small_disk("c0", "size=64m")
start(*names)
need(becomes_whole(), summary())
found_family()
for photo in range(3):
    CONTROL or fill_disk("c0")
    need(save("ann", f"photo{photo}", os.urandom(3 << 20)), "two sound relays confirm")
need(
    CONTROL or becomes(lambda: status()["c0"]["unhealthy"]), "the relay knows that its disk is full"
)
if becomes_whole(15):
    print(summary(), {name: it["held_bytes"] for name, it in status().items()})
    stop("a0")
    if not saves("ann", "note"):
        sys.exit(f"the cell was whole, and confirms nothing without a0:\n{summary()}")
