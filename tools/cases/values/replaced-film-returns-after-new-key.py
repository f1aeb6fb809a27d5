#!/usr/bin/env python3
# A value that an acknowledged save has replaced never shows again in the settled view, also if its device got a new key meanwhile.
import shutil

from hot import *

family("ann", "tablet", "laptop", "watch")
put("tablet", "film", "old", 200_000), wake("tablet", "ann", "watch", "laptop")

# Only the watch hears of the laptop's rename, and saves under the old name. Both stay offline then.
k("laptop", "rename", "film", "wedding"), wake("laptop", "watch"), put("watch", "film", "watch")
for i in range(2):
    links.relay_down(i), shutil.rmtree(f"{D}/r{i}/data"), links.relay_up(i)

# The trigger: the tablet's seat has ended, and the film is not settled yet, when the phone replaces it.
if not CONTROL:
    k("tablet", "replace-key"), metered("tablet")
    for _ in range(4):
        metered(*G)
metered("ann")
need(
    [it[0] for it in values("ann", "film", states=True) if it[1] != "acknowledged"] == ["old"],
    "the phone shows the film, unsettled",
)
put("ann", "film", "phone"), rounds("tablet", "ann")
before = values("ann", "film", "--settled")
need(
    before == ["phone"]
    and ("old", "acknowledged") in values("ann", "film", "--history", states=True),
    "both are acknowledged",
)

for _ in range(2):
    metered("watch"), metered(*G), wake("ann")
after = values("ann", "film", "--settled")
need("watch" in after, "the watch's save is acknowledged")
print(f"settled: {before}, and then {after}")
verdict("old" not in after)
