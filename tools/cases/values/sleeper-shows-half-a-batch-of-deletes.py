#!/usr/bin/env python3
"""The deletes of one `apply` show together or not at all, also on a device that has slept through a compaction."""

from sleeper import *

family("tablet")
k("ann", "put", "a", "old"), k("ann", "put", "b", "old"), wake(*["ann", *G] * 2, "tablet")
k("ann", "apply", "--delete", "a", "--delete", "b"), k("ann", "put", "a", data=os.urandom(200_000))
wake(*["ann", *G] * 2)
if not CONTROL:
    compact()
metered_wake("tablet"), metered_wake("tablet")
view = shown("tablet", "--settled")
print("the tablet shows", view)
sys.exit(int(view is not None and (view.get("a") == [3]) != (view.get("b") == [3])))
