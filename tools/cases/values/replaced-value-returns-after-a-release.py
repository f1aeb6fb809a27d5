#!/usr/bin/env python3
"""A value that a device has shown to be deleted must not come back as acknowledged when a later wake is cut short."""

from sleeper import *

family("laptop")
k("ann", "put", "film", data=os.urandom(100_000)), wake(*["ann", *G] * 2, "laptop")
need(shown("laptop", "--settled") == {"film": [100_000]}, "the film")

# While the laptop sleeps, Ann edits the film, gets a tablet, and deletes the film there.
k("ann", "put", "film", data=os.urandom(200_000)), wake(*["ann", *G] * 2), compact()
phones("tablet"), add_device("ann", "tablet"), wake(*["ann", *G] * 4, "tablet", "ann", "tablet")
k("tablet", "delete", "film"), wake(*["tablet", *G] * 2, "ann"), compact()
wake("laptop", "laptop")
need(shown("laptop", "--settled") == {}, "the laptop has not seen the delete")

# It sleeps through one more compaction, which has nothing to do with the film.
(
    k("ann", "put", "photo", data=os.urandom(3_000_000)),
    k("ann", "put", "note", "1"),
    k("ann", "put", "note", "2"),
)
wake(*["ann", *G] * 2), compact()
cut_wake("laptop")
now = shown("laptop", "--settled")
print("the laptop's settled values:", now, run("laptop", "get", "film").stderr[:200])
sys.exit(int("film" in (now or {})))
