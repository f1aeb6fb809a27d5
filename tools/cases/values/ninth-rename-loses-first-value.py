#!/usr/bin/env python3
# A renamed value is always under one of its names, however often its old name is used and renamed again.
from hot import *

family("ann", "tablet")
put("tablet", "scan", "passport", 200_000), rounds("tablet", "ann", count=1)
need(values("ann", "scan", "--settled") == ["passport"], "the first scan is acknowledged")

# The trigger: nine renames of one name are pending, where the control has eight.
k("tablet", "rename", "scan", "filed-0")
for i in range(1, 8 if CONTROL else 9):
    put("tablet", "scan", f"page-{i}"), k("tablet", "rename", "scan", f"filed-{i}")
wake("tablet", "ann")
need(
    values("ann", "filed-0") == ["passport"] and values("ann", "scan") == [],
    "the phone has the renames",
)

# The phone saves under the old name. The guardians are on metered links, so only that is acknowledged.
put("ann", "scan", "new"), wake("ann"), metered(*G), wake("ann")
names = ("scan", "filed-0")
settled = {key: values("ann", key, "--settled") for key in names}
need("new" in settled["scan"], "the save is acknowledged")

recover("next", "ann", G[:3], lambda homes: metered(*homes))
rounds("next")
recovered = {key: values("next", key, "--settled") for key in names}
print(f"settled: {settled}; recovered: {recovered}")
verdict(all("passport" in set().union(*it.values()) for it in (settled, recovered)))
