#!/usr/bin/env python3
# A document that is edited and then renamed is under one of its names in some version, also if another device saves under the old name.
from hot import *

family("ann", "tablet")
put("tablet", "draft", "thesis-1", 200_000), rounds("tablet", "ann", count=1)
need(values("ann", "draft", "--settled") == ["thesis-1"], "the document is acknowledged")

if not CONTROL:
    put(
        "tablet", "draft", "thesis-2", 200_000
    )  # The trigger: an edit that is still pending at the rename.
k("tablet", "rename", "draft", "final"), wake("tablet", "ann")
need(values("ann", "draft") == [] and values("ann", "final"), "the phone has the rename")

# The phone begins another draft, in a name that it shows as free. The guardians are on metered links.
k("ann", "put", "draft", "shopping", "--new"), wake("ann"), metered(*G), wake("ann")
names = ("draft", "final")
settled = {key: values("ann", key, "--settled") for key in names}
need("shopping" in settled["draft"], "the save is acknowledged")

recover("next", "ann", G[:3], lambda homes: metered(*homes))
rounds("next")
recovered = {key: values("next", key, "--settled") for key in names}
print(f"settled: {settled}; recovered: {recovered}")
verdict(all({"thesis-1", "thesis-2"} & set().union(*it.values()) for it in (settled, recovered)))
