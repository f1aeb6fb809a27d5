#!/usr/bin/env python3
# A value that an acknowledged batch has deleted never shows again in the settled view, nor after a recovery.
from hot import *

family("ann", "tablet")
put("ann", "scan", "old"), rounds("ann", "tablet", count=1)
need(values("tablet", "scan", "--settled") == ["old"], "the first save")

# The tablet is offline, and replaces the scan by a large one under a new name.
if CONTROL:
    put("tablet", "sharp-scan", "sharp", 200_000)
else:
    k("tablet", "apply", "--file", "sharp-scan", large("sharp"), "--delete", "scan")

# The phone renames it. That is acknowledged.
k("ann", "rename", "scan", "filed"), rounds("ann", count=1)
need(values("ann", "filed", "--settled") == ["old"], "the rename is acknowledged")
before = values("ann", "scan", "--settled")
need(before == [], "the old name is gone from the settled view")

# The phone gets the tablet's batch, and uses the name again. The guardians are on metered links.
wake("tablet", "ann")
put("ann", "scan", "new"), wake("ann"), metered(*G), wake("ann")
reused = values("ann", "scan", "--settled")
k("ann", "delete", "scan"), wake("ann"), metered(*G), wake("ann")
deleted = values("ann", "scan", "--settled")
need("new" in reused and "new" not in deleted, "the later saves are acknowledged")

# Both devices are lost, and the recovery commits before any guardian has the large value.
recover("next", "ann", G[:3], lambda homes: metered(*homes))
rounds("next")
recovered = values("next", "scan")
print(
    f"settled: {before} after the rename, {reused} after a put, {deleted} after a delete; recovered: {recovered}"
)
verdict("old" not in reused + deleted + recovered)
