#!/usr/bin/env python3
"""A cell's bucket holds at most 1.3 times the bytes of the photos, whichever relay each went through."""

import glob
import os
import sys
import time

from cell import GUARDIANS, SITES, becomes_whole, dial_only, found_family, has, init, save, start
from links import D, need, wake

SIZES = (300_000, 1_000_000, 2_500_000, 6_000_000)

os.mkdir(f"{D}/bucket")
start(*init(settings='bucket.folder = "../bucket"'))
need(becomes_whole(), "the cell is whole")
found_family()
for site in SITES:
    dial_only("ann", f"{site}0")
    for size in SIZES:
        need(save("ann", f"{site}{size}", os.urandom(size)), "the photo is confirmed")
wake(*GUARDIANS, "tablet")
need(has("tablet", f"a{SIZES[0]}"), "a photo is read")
# Longer than any haul waits.
time.sleep(8)
files = filter(os.path.isfile, glob.glob(f"{D}/bucket/**", recursive=True))
times = sum(map(os.path.getsize, files)) / (len(SITES) * sum(SIZES))
print(f"the bucket has {times:.3f} times the photos' bytes")
sys.exit(0 if 1 <= times <= 1.3 else 1)
