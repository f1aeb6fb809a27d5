#!/usr/bin/env python3
"""Both relays that have a confirmed save meet rot in another row of its mailbox while their disks are full."""

from machines import fill_disk, small_disk

import glob
import os
import sys

import cell
from cell import becomes, becomes_whole, dial_only, has, save, summary
from links import CONTROL, D, need, wake

PAIR = ["a0", "b0"]


def log_of(name):
    return min(glob.glob(f"{D}/{name}/data/mailboxes/log-*"))


# With a small cache, the mailbox is read from disk as a cold one is.
names = cell.init(settings="cache_bytes = 1000")
[small_disk(name, "size=100m") for name in names]
cell.start(*names)
need(becomes_whole(), summary())
cell.found_family()
need(save("ann", "first"), "the first save is confirmed")
need(becomes_whole(), summary())
cell.kill("c0")
ends = {name: os.path.getsize(log_of(name)) for name in PAIR}
save("ann", "last")
need(becomes(lambda: wake("ann") == [0]), "the last save is confirmed")

for name in PAIR:
    fill_disk(name)
    with open(log_of(name), "r+b") as file:
        for at in [] if CONTROL else range(0, ends[name], 499):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
need(CONTROL or becomes(lambda: summary().count("Damaged mailboxes") == 2), summary())
[os.remove(f"{D}/{name}/data/other") for name in PAIR]
cell.start("c0")
need(becomes_whole(60), summary())
dial_only("tablet", "c0")


def fetches_it():
    wake("tablet")
    return has("tablet", "last")


if not becomes(fetches_it):
    sys.exit("the confirmed save is gone")
