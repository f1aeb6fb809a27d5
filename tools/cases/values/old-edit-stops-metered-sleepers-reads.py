#!/usr/bin/env python3
"""A metered device that has slept through a compaction reads its notes, though an earlier release has edited one."""

from sleeper import *

if not CONTROL:
    links.K = os.environ["KINFOLD_CELLS"]
family("tablet")
k("ann", "put", "contacts", "bob"), k("ann", "put", "todo", "first")
wake(*["ann", *G] * 2, "tablet")
need(shown("tablet", "--settled") == {"contacts": [3], "todo": [5]}, "the notes")

# While the tablet sleeps, Ann edits a note and a film. Only then do all phones upgrade.
k("ann", "put", "todo", "second")
for _ in range(2):
    k("ann", "put", "film", data=os.urandom(200_000))
wake(*["ann", *G] * 2)
links.K = K
compact()
metered_wake("tablet"), metered_wake("tablet")
view = shown("tablet", "--settled")
print("the tablet shows", view)
sys.exit(int(view != {"contacts": [3], "todo": [6]}))
