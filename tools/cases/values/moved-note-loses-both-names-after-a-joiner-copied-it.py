#!/usr/bin/env python3
# An acknowledged note that a batch moves keeps one of its names in a recovery, also if a successor's joiner had copied it as a chunk.
from hot import *

SIZE = 20_000 if CONTROL else 60_000  # The trigger: the rotated notes do not fit in one run.
family("ann", "tablet", relays=1)
KEYS = ("diary", "diary.1", "diary.2", "diary.3")
for key in KEYS[:3]:
    put("ann", key, f"was-{key}", SIZE)
rounds("ann", "tablet", count=1)
G = ["h1", "h2", "h3", "h4", "h5"]
k("ann", "succeed"), links.phones(*G), enlist("ann", G), k("ann", "found")
rounds("ann", guardians=G)

# Still offline, the tablet rotates its diary. It then joins the successor.
for old, new in (("diary.2", "diary.3"), ("diary.1", "diary.2"), ("diary", "diary.1")):
    k("tablet", "rename", old, new)
put("tablet", "diary", "today", SIZE)
links.add_device("ann", "tablet"), rounds("ann", "tablet", guardians=G, count=4)
need(values("ann", "diary.1", "--settled") == ["was-diary"], "the renames are acknowledged")

# One batch moves a note to the archive, and puts a scan in its place. On a metered link, only a later edit leaves the phone.
k("ann", "apply", "--file", "archive", f"{D}/was-diary.bin", "--file", "diary.1", large("scan"))
put("ann", "diary.1", "edit")
for _ in range(3):
    metered("ann"), each(wake, G)
metered("ann")
need("edit" in values("ann", "diary.1", "--settled"), "the edit is acknowledged")
recover("next", "ann", G[:3])
got = {key: values("next", key) for key in ("diary.1", "archive")}
print("recovered:", got)
verdict("was-diary" in got["diary.1"] + got["archive"])
