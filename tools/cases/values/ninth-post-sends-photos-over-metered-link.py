#!/usr/bin/env python3
# A note reaches a metered device without the large values of other keys, however often a batch has deleted its key.
from hot import *

links.start_relays(2)
family("ann", "tablet", relays=0)

# Ann types a draft, and posts it with a photo: one batch saves the post and deletes the draft.
for i in range(8 if CONTROL else 9):
    put("ann", "draft", f"draft{i}")
    k("ann", "apply", "--file", f"post{i}", large(f"photo{i}", 500_000), "--delete", "draft")
rounds("ann", count=2)
need(links.state("ann", "post7") == "acknowledged", "the posts are acknowledged")
put("ann", "draft", "next"), put("ann", "shopping", "milk"), rounds("ann", count=2)

before = links.path.moved["down"]
metered("tablet"), metered("tablet")
moved, note = links.path.moved["down"] - before, values("tablet", "shopping")
print(f"the metered tablet has fetched {moved} bytes, and its note is {note}")
verdict(moved < 400_000 and note == ["milk"])
