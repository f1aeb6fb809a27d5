#!/usr/bin/env python3
# `list --pending` shows each key whose delete is not acknowledged, and so each key that a recovery would show otherwise.
from hot import *

family("ann", "tablet")
put("ann", "scan", "old", 200_000), rounds("ann", "tablet", count=1)
k("tablet", "rename", "scan", "filed"), wake("tablet", "ann")
need(values("ann", "scan") == [], "the phone has the pending rename")
if not CONTROL:
    put(
        "ann", "scan", "new"
    )  # The trigger: a small save of the old name, which is acknowledged first.
wake("ann"), metered(*G), wake("ann")
need(values("ann", "filed", states=True) == [("old", "pending")], "the rename is still pending")

latest, settled = values("ann", "scan", states=True), values("ann", "scan", "--settled")
listed = run("ann", "list", "--pending").stdout.decode()
print(f"scan: latest {latest}, settled {settled}\nlist --pending: {listed}")
verdict('"scan"' in listed or [label for label, _ in latest] == settled)
