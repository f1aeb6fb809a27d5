#!/usr/bin/env python3
"""Two relays that are set up again from the folders of `init` give no wrong "caught up"."""

import os
import sys

from cell import GUARDIANS, becomes_whole, deploy, found_family, has, init, kill, save, start
from links import CONTROL, D, need, state, wake

names = init()
start(*names)
need(becomes_whole(), "the cell is whole")
found_family()
kill("c0")
need(save("ann", "note"), "the save is confirmed")
wake(*GUARDIANS, "ann")
need(state("ann", "note") == "acknowledged", "the save is acknowledged")
kill("a0", "b0")
for name in "a0", "b0":
    deploy(name)
    if CONTROL and os.path.exists(f"{D}/{name}/new-cell"):
        os.remove(f"{D}/{name}/new-cell")
start(*names)
becomes_whole(5)
if wake("tablet") == [0] and not has("tablet", "note"):
    sys.exit("it has caught up without the acknowledged save")
