#!/usr/bin/env python3
"""A plain move fails no wake, though the service was once restored from the backup of one that had lost its disks."""

from machines import make_anew

import sys
import time

from cell import found_family, init, start
from links import CONTROL, D, run
from moving import empty_disks, must, whole

names = init()
start(*names), whole()
if not CONTROL:
    empty_disks(*names), whole()
must("backup", f"{D}/backup")

# The service is made anew with two cells. Cell 0 keeps one partition, so that Ann's is in the other.
names += ["a1", "b1", "c1"]
make_anew(names), start(*names), whole()
must("move", "1-1023", "--to", "1"), must("restore", f"{D}/backup"), whole()
found_family()

# Her partition does not move.
must("move", "0", "--to", "1"), whole()
time.sleep(2)
done = run("tablet", "sync", "--at-most", "10s")
print(f"The tablet's sync exits with {done.returncode}. {done.stderr.decode()}")
sys.exit(0 if done.returncode == 0 else 1)
