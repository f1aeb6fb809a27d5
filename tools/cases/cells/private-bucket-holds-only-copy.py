#!/usr/bin/env python3
"""Relays whose buckets are not the same one confirm no photo that only one site has."""

import glob
import os
import sys

from cell import becomes_whole, found_family, has, init, kill, save, try_start
from links import CONTROL, D, need, wake

folder = "../bucket" if CONTROL else "bucket"
names = init(settings=f'bucket.folder = "{folder}"')
for name in names:
    os.makedirs(f"{D}/{name}/{folder}", exist_ok=True)
if not all(try_start(name) for name in names) or not becomes_whole():
    need(not CONTROL, "the cell is whole")
    sys.exit(0)
found_family()
if save("ann", "photo", os.urandom(6 << 20)):
    kill(max(names, key=lambda name: len(glob.glob(f"{D}/{name}/{folder}/**", recursive=True))))
    wake("tablet", "tablet")
    sys.exit(0 if has("tablet", "photo") else "one site had the only copy of a confirmed photo")
