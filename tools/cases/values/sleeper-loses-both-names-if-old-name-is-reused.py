#!/usr/bin/env python3
"""A renamed value, or what replaced it, shows under one of its names, also on a device that has slept through a compaction."""

from sleeper import *

family("tablet")
k("ann", "put", "draft", "my will"), wake(*["ann", *G] * 2, "tablet")
need(shown("tablet", "--settled") == {"draft": [7]}, "the draft")

# While the tablet sleeps, Ann renames the draft, begins another, and later replaces the will by a scan.
k("ann", "rename", "draft", "will")
if not CONTROL:
    k("ann", "put", "draft", "shopping")
k("ann", "put", "will", data=os.urandom(200_000)), wake(*["ann", *G] * 2), compact()
metered_wake("tablet"), metered_wake("tablet")
view = shown("tablet", "--settled")
print("the tablet shows", view)
sys.exit(int(not (view is None or "will" in view or 7 in view.get("draft", []))))
