#!/usr/bin/env python3
# A new seat repeats the saves made after `accept`, or at least `orphans --keep` saves them, also three renames of notes.
from hot import *

SIZE = 20_000 if CONTROL else 60_000
family("ann", "tablet")
for key in ("diary", "diary.1", "diary.2"):
    put("ann", key, f"was-{key}", SIZE)
rounds("ann", "tablet", count=1)
k("ann", "devices", "remove", "tablet"), rounds("ann")
links.add_device("ann", "tablet"), rounds("ann")
need(len(devices("ann")) == 2, "the tablet has a new seat")

# Still offline, the tablet rotates its diary.
for old, new in (("diary.2", "diary.3"), ("diary.1", "diary.2"), ("diary", "diary.1")):
    k("tablet", "rename", old, new)
put("tablet", "diary", "today", SIZE)
rounds("tablet", "ann")
print(
    "repeated:",
    values("ann", "diary", "--settled"),
    "orphans:",
    k("tablet", "status")["own"]["orphaned_saves"],
)
done = run("tablet", "orphans", "--keep")
print("orphans --keep:", done.returncode, done.stderr.decode().strip())
rounds("tablet", "ann", count=2)
recover("next", "ann", G[:3])
got = [values("next", key, "--settled") for key in ("diary", "diary.1", "diary.2", "diary.3")]
print("recovered:", got)
verdict(got == [["today"], ["was-diary"], ["was-diary.1"], ["was-diary.2"]])
