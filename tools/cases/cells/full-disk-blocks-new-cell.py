#!/usr/bin/env python3
"""If one relay's disk is full, `init` must still add a cell, or else say that the disk is the cause."""

from machines import fill_disk, operate, small_disk

import re
import sys

from cell import becomes_whole, describe, init, start, status, summary
from links import CONTROL, need

names = init()
small_disk("c0", "size=32m")
start(*names)
need(becomes_whole(), summary())
CONTROL or fill_disk("c0")
need(status()["c0"], "the relay answers")
describe([*names, "a1", "b1", "c1"])
code, said = operate("init")
print(said, summary())
if code != 0 and not re.search(
    "disk|space|full|room", said.splitlines()[-1].split("service.toml")[-1]
):
    sys.exit("`init` has failed, and asks for an answer from a relay that answers")
