#!/usr/bin/env python3
"""A metered sleeper has a name for a renamed value, also if the first release with cells has used the old name again."""

from sleeper import *

if not CONTROL:
    links.K = os.environ["KINFOLD_CELLS"]
family("tablet")
k("ann", "put", "draft", "my will"), wake(*["ann", *G] * 2, "tablet")
need(shown("tablet", "--settled") == {"draft": [7]}, "the draft")
k("ann", "rename", "draft", "will"), k("ann", "put", "draft", "shopping")

# All phones upgrade. Ann replaces the will by a scan, while the tablet sleeps.
links.K = K
k("ann", "put", "will", data=os.urandom(200_000)), wake(*["ann", *G] * 2), compact()
metered_wake("tablet"), metered_wake("tablet")
view = shown("tablet", "--settled")
print("the tablet shows", view)
sys.exit(int(not (view is None or "will" in view or 7 in view.get("draft", []))))
