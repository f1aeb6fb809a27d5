#!/usr/bin/env python3
"""A small mailbox's first records rot on both relays that have confirmed a save, and both restart. The save must stay."""

import machines  # noqa: F401

import glob
import os
import sys

import cell
from cell import becomes, becomes_whole, dial_only, has, save, summary
from links import CONTROL, D, need, wake

PAIR = ["a0", "b0"]


def log_of(name):
    (path,) = glob.glob(f"{D}/{name}/data/mailboxes/log-*")
    return path


cell.start(*cell.init())
need(becomes_whole(), summary())
cell.found_family()
need(save("ann", "first"), "the first save is confirmed")
need(becomes_whole(), summary())
cell.kill("c0")
ends = {name: os.path.getsize(log_of(name)) for name in PAIR}
save("ann", "last")
need(becomes(lambda: wake("ann") == [0]), "the last save is confirmed")
cell.kill(*PAIR)

for name in [] if CONTROL else PAIR:
    with open(log_of(name), "r+b") as file:
        for at in range(0, ends[name], 499):
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
cell.start("c0", *PAIR)
need(becomes_whole(60), summary())
dial_only("tablet", "c0")


def fetches_it():
    wake("tablet")
    return has("tablet", "last")


if not becomes(fetches_it):
    sys.exit("the confirmed save is gone")
