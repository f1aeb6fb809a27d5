#!/usr/bin/env python3
"""A move to a cell with another bucket is refused, or leaves each confirmed photo readable."""

import os
import sys

from cell import becomes_whole, change, found_family, has, init, own_settings, save, service, start
from links import CONTROL, D, need, wake

new = ["a1", "b1", "c1"]
for folder, names in (("bucket", ["a0", "b0", "c0"]), ("bucket" if CONTROL else "other", new)):
    os.makedirs(f"{D}/{folder}", exist_ok=True)
    own_settings.update(dict.fromkeys(names, f', bucket.folder = "../{folder}"'))
former = init()
start(*former)
need(becomes_whole(), "the cell is whole")
found_family()
need(save("ann", "photo", os.urandom(6 << 20)), "the photo is confirmed")
change(former + new)
becomes_whole()
service("balance", "--empty", "0")
wake("tablet")
sys.exit(0 if has("tablet", "photo") else "the photo's cell cannot read it")
