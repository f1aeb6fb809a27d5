#!/usr/bin/env python3
"""A cell forgets a mailbox that nobody uses, and no wake catches up on what an old disk brings back."""

import os
import shutil
import sys

from cell import (
    GUARDIANS,
    becomes,
    becomes_whole,
    found_family,
    has,
    init,
    kill,
    log,
    save,
    start,
    status,
    try_start,
)
from later import program_on
from links import D, need, wake


def restart_on(day):
    prefix = program_on(day)
    for name in names:
        need(try_start(name, prefix), log(name))
    need(becomes_whole(), "the cell is whole")


def held():
    return [status()[name]["held_bytes"] for name in names]


names = init()
start(*names)
need(becomes_whole(), "the cell is whole")
found_family()
need(save("ann", "photo", os.urandom(2 << 20)), "the photo is confirmed")
wake(*GUARDIANS, "ann", "tablet")
need(becomes(lambda: min(held()) > 2 << 20), "all three have it")
kill("a0"), shutil.copytree(f"{D}/a0/data", f"{D}/old"), start("a0")
need(becomes_whole() and save("ann", "note"), "the note is confirmed")
wake(*GUARDIANS[:3], "ann")
kill(*names)

restart_on(95)
if not becomes(lambda: max(held()) < 1 << 16):
    sys.exit(f"the mailbox stays: {held()}")
kill(*names)
# In place, so that the folder does not count as a copy.
for parent, _, files in os.walk(f"{D}/a0/data"):
    for path in (os.path.join(parent, it) for it in files):
        if not os.path.exists(path.replace("/a0/data", "/old")):
            os.remove(path)
shutil.copytree(f"{D}/old", f"{D}/a0/data", dirs_exist_ok=True)
restart_on(96)
need(becomes(lambda: min(held()) > 2 << 20), "the old disk has brought the photo back")
if wake("tablet") == [0]:
    sys.exit("the tablet has caught up without the note")
wake(*GUARDIANS * 2)
sys.exit(0 if wake("tablet") == [0] and has("tablet", "note") else "guardians have not filled it")
