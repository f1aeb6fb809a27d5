#!/usr/bin/env python3
"""A cell that a burst of photos has filled still gives out the notes that it has confirmed."""

import smalldisks

import sys
import time

import links
from cell import summary
from crowd import Crowd
from links import CONTROL, need

OWNERS, BAND = 300, 25
GUARDIANS = OWNERS // BAND * 5

smalldisks.start_cell(40)
crowd = Crowd(links.contacts[0], OWNERS, BAND)
crowd.do("put", "note", 100)
need(crowd.do("wake", "owners", 20) == OWNERS, "the notes are confirmed")
# Phones upload faster than the sites pass that on. Nothing else is on the disks.
smalldisks.narrow(3_000_000)
crowd.do("put", "photo", 600_000)
crowd.do("wake", "owners", 15, 4 if CONTROL else 0)
smalldisks.narrow(None)
time.sleep(5)
for _ in range(3):
    busy = crowd.do("count_busy", "guardians", 12)
    print(f"The burst is over. {busy} of {GUARDIANS} guardians hear `busy` for their whole wake.")
    if not busy:
        sys.exit(0)
print(summary())
sys.exit(1)
