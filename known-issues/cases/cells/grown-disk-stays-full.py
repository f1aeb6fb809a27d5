#!/usr/bin/env python3
"""A cell whose disks have grown while it runs takes saves that fit them."""

from smalldisks import NAMES, start_cell

import os
import subprocess
import sys

from cell import found_family, save
from links import CONTROL, D, need

start_cell(600 if CONTROL else 48)
found_family()
for name in NAMES:
    grown = subprocess.run(["mount", "-o", "remount,size=600m", f"{D}/{name}/data"], check=False)
    need(grown.returncode == 0, "a larger disk")
taken = [save("ann", f"photo{i}", os.urandom(6_000_000)) for i in range(6)]
need(taken[0], "the first photo")
if not all(taken):
    sys.exit(f"the cell is full after {sum(taken)} photos")
