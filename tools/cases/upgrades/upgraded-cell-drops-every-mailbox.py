#!/usr/bin/env python3
"""Upgrading a cell of the first release with cells one site at a time loses no confirmed upload, and fails no wake."""

import os
import sys

from cell import (
    GUARDIANS,
    becomes,
    becomes_whole,
    found_family,
    has,
    init,
    log,
    save,
    start,
    summary,
)
from links import need, wake
from mixing import NEW, stop, use
from operating import whole

use(os.environ["KINFOLD_CELLS"])
names = init()
start(*names), whole(), found_family()
need(save("ann", "note"), "the cell confirms the note")  # Ann's phone then stays offline.

use(NEW)
faults = []
for group in [names] if os.environ.get("AT_ONCE") else [[it] for it in names]:
    stop(*group), start(*group)
    if not becomes_whole():
        faults.append(f"After {group} the cell does not become whole:\n{summary()}")
if wake("tablet") != [0]:
    faults.append("The tablet's wake fails.")
becomes(lambda: wake(*GUARDIANS, "tablet")[-1] == 0)
code = wake("tablet")[0]
if not has("tablet", "note"):
    faults.append(
        f"After all guardians have woken, its sync exits with {code} and it lacks the note."
    )
print("\n".join(faults + [it for it in log("a0").splitlines() if "damaged" in it][:1]))
sys.exit(1 if faults else 0)
