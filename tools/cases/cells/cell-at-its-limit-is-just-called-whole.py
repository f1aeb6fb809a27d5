#!/usr/bin/env python3
"""`status` says so if a cell refuses saves because it is at its limit."""

import os
import sys

from cell import found_family, init, kill, save, start, summary
from links import CONTROL, D, need
from operating import whole

names = init(settings="limits.total_bytes_max = 4000000")
start(*names), whole(), found_family()
for index in range(4):
    need(save("ann", f"photo{index}", os.urandom(500_000)), "it fits")
kill(*names)
for name in [] if CONTROL else names:
    with open(f"{D}/{name}/relay.toml", "r+") as file:
        text = file.read().replace("4000000", "2000000")
        file.seek(0), file.write(text)
start(*names), whole()
said = summary()
sys.exit(0 if ("refuses saves" in said) != bool(CONTROL) else said)
