#!/usr/bin/env python3
# On a full disk, `list` still shows what the phone holds, however many keys that is.
from smallphones import error, fill, small_disk  # isort: skip

import os

from hot import family, rounds, verdict
from links import CONTROL, D, k, need, run

KEYS = 3000
small_disk("ann", 64)
family("ann")
folder = f"{D}/files/" + "/".join(["folder" * 40] * 4)
os.makedirs(folder)
for i in range(KEYS + 500):
    open(f"{folder}/{i}", "w").close()
k("ann", "import", f"{D}/files"), rounds("ann", count=1)
need(len(k("ann", "list")["keys"]) > KEYS, "the keys are listed")

if not CONTROL:
    fill("ann")
errors = [error(run("ann", "list")) for _ in range(3)]
print(errors)
verdict(not any(errors))
