#!/usr/bin/env python3
"""A backup that the first release with cells has written can be restored."""

import os
import sys

from cell import GUARDIANS, deploy, found_family, has, init, kill, save, service, start
from links import D, need, wake
from mixing import NEW, use
from operating import empty_folder, must, whole

use(os.environ["KINFOLD_CELLS"])
names = init()
start(*names), whole(), found_family()
need(save("ann", "note"), "the cell confirms the note")
must("backup", f"{D}/monday.backup")

# All relays are lost, and the new ones run the new program.
use(NEW)
kill(*names), empty_folder(names), must("init")
for name in names:
    deploy(name), start(name)
whole()
done = service("restore", f"{D}/monday.backup")
wake(*GUARDIANS * 2, "tablet")
print(f"restore exits with {done.returncode}: {(done.stdout + done.stderr).decode()}")
print(f"The tablet has the note: {has('tablet', 'note')}")
sys.exit(0 if done.returncode == 0 and has("tablet", "note") else 1)
