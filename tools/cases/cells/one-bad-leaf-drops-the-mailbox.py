#!/usr/bin/env python3
"""Old facts rot on both relays that have confirmed a save. The third has those facts, so the save must stay."""

import machines  # noqa: F401

import glob
import os
import sys

import cell
from cell import becomes, becomes_whole, dial_only, has, save, summary
from links import CONTROL, D, need, run, wake

PAIR = ["a0", "b0"]


def log_bytes(name):
    """The length of each file of that log."""
    paths = sorted(glob.glob(f"{D}/{name}/data/mailboxes/log-*"))
    return {path: os.path.getsize(path) for path in paths}


cell.start(*cell.init())
need(becomes_whole(), summary())
cell.found_family()
before = {name: log_bytes(name) for name in PAIR}
need(save("ann", "photo", os.urandom(600_000)), "the photo is confirmed")
need(becomes_whole(), summary())
after = {name: log_bytes(name) for name in PAIR}
need(save("ann", "film", os.urandom(3_000_000)), "the film is confirmed")
need(becomes_whole(), summary())
cell.kill("c0")
# It lies behind the photo in its log, so no reader gets it ahead of the damage.
save("ann", "last", os.urandom(300_000))
need(becomes(lambda: wake("ann") == [0]), "the last save is confirmed")

for name in [] if CONTROL else PAIR:
    for path, end in after[name].items():
        with open(path, "r+b") as file:
            for at in range(before[name].get(path, 0) + 50_000, end, 100_000):
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
# Neither has a twin from which to mend that, and a reader makes each meet it.
for name in PAIR:
    dial_only("g1", name)
    run("g1", "sync", "--at-most", "3s")
cell.start("c0")
need(becomes_whole(60), summary())
dial_only("tablet", "c0")


def fetches_it():
    wake("tablet")
    return has("tablet", "last")


if not becomes(fetches_it):
    sys.exit("the confirmed save is gone")
