#!/usr/bin/env python3
"""A ban outlasts the loss of all three data folders, and a list of bans that no relay follows is refused."""

import shutil
import sys

from cell import (
    ban,
    becomes,
    becomes_whole,
    found_family,
    init,
    journal_of,
    kill,
    log,
    start,
    try_start,
)
from links import D, need, wake

names = init()
start(*names)
need(becomes_whole(), "the cell is whole")
found_family()
need(ban("a0", "ann") and wake("ann") == [4], "the journal is banned")
kill(*names)
for name in names:
    shutil.rmtree(f"{D}/{name}/data")
start(*names)
if not becomes(lambda: wake("ann") == [4], 15):
    sys.exit("the wipe has lifted the ban")
kill("b0")
with open(f"{D}/b0/service.key.banned", "w") as file:
    file.write(journal_of("ann"))
sys.exit(0 if not try_start("b0") and "kinfold ban" in log("b0") else "the list is passed over")
