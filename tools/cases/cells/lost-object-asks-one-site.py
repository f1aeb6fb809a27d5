#!/usr/bin/env python3
"""A lost object comes back from a member who has it, whichever relay of the cell that one dials."""

import glob
import os
import sys
import time

from cell import becomes_whole, dial_only, found_family, has, init, save, start
from links import CONTROL, D, need, wake

os.mkdir(f"{D}/bucket")
start(*init(settings='bucket.folder = "../bucket"'))
need(becomes_whole(), "the cell is whole")
found_family()
dial_only("ann", "a0")
dial_only("tablet", "a0" if CONTROL else "b0")
need(save("ann", "photo", os.urandom(6 << 20)), "the photo is confirmed")
os.remove(max(glob.glob(f"{D}/bucket/**", recursive=True), key=os.path.getsize))
for _ in range(12):
    time.sleep(1)
    wake("tablet", "ann")
    if has("tablet", "photo"):
        sys.exit(0)
sys.exit("the owner is never asked for the lost object")
