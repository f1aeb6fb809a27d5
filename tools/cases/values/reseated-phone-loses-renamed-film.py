#!/usr/bin/env python3
# A renamed value is always under one of its names, also if a phone repeats the rename and a save of the old name under a new seat.
from hot import *

family("ann", "tablet")
put("ann", "film", "old", 200_000), rounds("ann", "tablet", count=1)
need(values("tablet", "film", "--settled") == ["old"], "the film is acknowledged")

# The trigger: the tablet is removed and added again while it is offline, so it will repeat its next saves.
if not CONTROL:
    k("ann", "devices", "remove", "tablet"), rounds("ann")
    links.add_device("ann", "tablet"), rounds("ann")
    need(len(devices("ann")) == 2, "the tablet has a new seat")

k("tablet", "rename", "film", "wedding"), put("tablet", "film", "new")
for _ in range(4):
    wake("tablet"), metered(*G), wake("ann")
need(
    values("ann", "wedding")[:1] == ["old"] and values("ann", "film")[:1] == ["new"],
    "the phone has both saves",
)

settled = {key: values("ann", key, "--settled") for key in ("film", "wedding")}
recover("next", "ann", G[:3], lambda homes: metered(*homes))
rounds("next")
recovered = {key: values("next", key, "--settled") for key in ("film", "wedding")}
print(f"settled: {settled}; recovered: {recovered}")
verdict(all("old" in it["film"] + it["wedding"] for it in (settled, recovered)))
