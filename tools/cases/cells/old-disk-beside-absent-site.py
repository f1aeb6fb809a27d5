#!/usr/bin/env python3
"""A disk that is put back and a twin that was away give no wrong "caught up", and guardians end their doubt."""

import shutil
import sys

from cell import GUARDIANS, becomes_whole, found_family, has, init, kill, save, start, summary
from links import CONTROL, D, need, state, wake

start(*init())
need(becomes_whole(), summary())
found_family()
kill("c0")
# Without `origin`, as a snapshot of the whole disk would not show as a copy either.
folder, old = f"{D}/a0/data/mailboxes", f"{D}/old"
shutil.copytree(folder, old, ignore=shutil.ignore_patterns("origin"))
need(save("ann", "note"), "the save is confirmed")
wake(*GUARDIANS, "ann")
need(state("ann", "note") == "acknowledged", "the save is acknowledged")
kill("a0", "b0")
if not CONTROL:
    shutil.copytree(old, folder, dirs_exist_ok=True)
start("a0", "c0")
need("disk is new" not in summary(), summary())
if wake("tablet") == [0] and not has("tablet", "note"):
    sys.exit("it has caught up without the acknowledged save")
wake(*GUARDIANS)
if wake("tablet") != [0] or not has("tablet", "note"):
    sys.exit("the guardians have not filled the mailbox")
start("b0")
sys.exit(0 if becomes_whole() else summary())
