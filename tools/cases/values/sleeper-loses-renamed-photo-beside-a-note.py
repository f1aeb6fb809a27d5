#!/usr/bin/env python3
"""A renamed photo, or what replaced it, shows under one of its names on a device that has slept through a compaction and whose wake is cut short."""

from sleeper import *

family("tablet", "laptop")
both = ["ann", "laptop", *G] * 2 + ["ann", "laptop"]
k("ann", "put", "draft", data=os.urandom(100_000)), wake(*both, "tablet")
need(shown("tablet", "--settled") == {"draft": [100_000]}, "the photo")

# While the tablet sleeps, Ann renames the photo and reuses its name. Her laptop later replaces it by a scan.
k("ann", "rename", "draft", "will"), wake(*both)
if not CONTROL:
    k("ann", "put", "draft", "shopping"), wake(*both)
k("laptop", "put", "will", data=os.urandom(3_000_000)), wake("laptop", *both), compact()
import sleeper

sleeper.CONTROL = False  # The control's wake is cut too.
cut_wake("tablet")
view = shown("tablet", "--settled")
print("the tablet shows", view, run("tablet", "get", "will").stderr[:100])
sys.exit(int(not (view is None or "will" in view or 100_000 in view.get("draft", []))))
