#!/usr/bin/env python3
# A successor keeps each batch whole, also one that the first release with cells saved.
from hot import *

RELEASED = os.environ["KINFOLD_CELLS"]
links.start_relays(2, proxied=False)
links.K = RELEASED
family("ann", relays=0)

# The trigger: the phones are upgraded after the batch, and not before it.
if CONTROL:
    links.K = K
k("ann", "apply", "--file", "photo", large("photo"), "--put", "album", "has photo"), rounds("ann")
need(
    values("ann", "album", states=True) == [("has photo", "acknowledged")],
    "the batch is acknowledged",
)
links.K = K

# Ann founds a successor. Her link is metered, and then her phone is lost.
k("ann", "succeed"), enlist("ann", G), k("ann", "found")
for _ in range(4):
    metered("ann"), each(wake, G)
metered("ann")
seen = {"settled": {key: values("ann", key, "--settled") for key in ("album", "photo")}}
recover("next", k("ann", "status")["own"]["identity"], G[:3])
seen["recovered"] = {key: values("next", key, "--settled") for key in ("album", "photo")}
print(seen)
verdict(all(bool(it["album"]) == bool(it["photo"]) for it in seen.values()))
