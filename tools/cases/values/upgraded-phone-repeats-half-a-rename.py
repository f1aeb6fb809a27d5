#!/usr/bin/env python3
# A rename never leaves a value under neither name, also if the first release with cells saved it.
from hot import *

RELEASED = os.environ["KINFOLD_CELLS"]
links.start_relays(2, proxied=False)
links.K = RELEASED
family("ann", "tablet", relays=0)
put("ann", "old", "photo", 200_000), rounds("ann", "tablet")

# The tablet is removed and added again while it is offline, so it will repeat its next saves.
k("ann", "devices", "remove", "tablet"), rounds("ann")
links.add_device("ann", "tablet"), rounds("ann")
need(len(devices("ann")) == 2, "the tablet has a new seat")

# The trigger: the phones are upgraded after the rename, and not before it.
if CONTROL:
    links.K = K
k("tablet", "rename", "old", "new")
links.K = K
for _ in range(6):
    metered("tablet"), wake("ann"), each(wake, G)
wake("ann")

settled = {key: values("ann", key, "--settled") for key in ("old", "new")}
recover("next", "ann", G[:3])
recovered = {key: values("next", key, "--settled") for key in ("old", "new")}
print(f"settled: {settled}; recovered: {recovered}")
verdict(all(it["old"] or it["new"] for it in (settled, recovered)))
