#!/usr/bin/env python3
"""A metered device that has all its batches whole can read its notes, also after it has slept through a compaction."""

from sleeper import *

family("tablet")
k("ann", "put", "contacts", "bob"), wake(*["ann", *G] * 2, "tablet")

# The tablet sleeps. No write of this batch is ever replaced, but the note before it is.
k("ann", "put", "todo", "first")
if CONTROL:
    k("ann", "put", "a", "1"), k("ann", "put", "b", "2")
else:
    k("ann", "apply", "--put", "a", "1", "--put", "b", "2")
k("ann", "put", "todo", "second"), k("ann", "put", "film", data=os.urandom(200_000))
wake(*["ann", *G] * 2), compact(), metered_wake("tablet"), metered_wake("tablet")
view = shown("tablet")
print("the tablet shows", view)
sys.exit(int(view is None or "contacts" not in view))
