#!/usr/bin/env python3
# A value that an acknowledged save has replaced never shows again in the settled view, nor after a recovery.
from hot import *

family("ann", "tablet", "laptop", "watch")
put("ann", "film", "old", 200_000), rounds("ann", "tablet", "laptop", count=1)
need(values("laptop", "film", "--settled") == ["old"], "the film is acknowledged")

# The tablet renames it, which stays pending, since the guardians are on metered links from now on.
k("tablet", "rename", "film", "wedding"), wake("tablet", "ann")
put("ann", "film", "phone")  # It knows of the rename.
put("laptop", "film", "laptop")  # It does not, and so replaces the film for good.
wake("ann", "laptop"), metered(*G), wake("ann")
before = values("ann", "film", "--settled")
need(sorted(before) == ["laptop", "phone"], "both edits are acknowledged, and the film is replaced")

# The trigger: the device that merges the two edits is on a metered link, and so has never had the film.
look = wake if CONTROL else metered
look("watch")
need(sorted(values("watch", "film")) == ["laptop", "phone"], "the watch shows both edits")
put("watch", "film", "merged"), look("watch"), metered(*G), wake("ann")
after = values("ann", "film", "--settled")
need("merged" in after, "the merge is acknowledged")

recover("next", "ann", G[:3], lambda homes: metered(*homes))
rounds("next")
recovered = values("next", "film")
print(f"settled: {before}, and after the merge {after}; recovered: {recovered}")
verdict(after == recovered == ["merged"])
