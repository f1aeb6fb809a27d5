#!/usr/bin/env python3
# A renamed film is always under one of its names in a successor, also if the founder has saved under the old name.
from hot import *

NEW = ["g1", "g2", "n1", "n2", "n3"]
family("ann", "tablet", relays=1)
put("ann", "film", "old", 200_000), rounds("ann", "tablet", count=1)

# The quorum is gone. The tablet renames the film. The trigger: the phone then saves a note under the old name.
k("tablet", "rename", "film", "wedding"), wake("tablet", "ann")
if not CONTROL:
    put("ann", "film", "note")
k("ann", "succeed"), links.phones(*NEW[2:]), enlist("ann", NEW, ["tablet"]), k("ann", "found")
rounds("ann", guardians=NEW)
before = values("ann", "film", "--settled")
need("old" in before, "the successor has the film acknowledged")

# The tablet joins, while the guardians are on metered links.
for _ in range(4):
    wake("tablet"), metered(*NEW), wake("ann")
settled = {key: values("ann", key, "--settled") for key in ("film", "wedding")}
recover("next", "ann", NEW[2:], lambda homes: metered(*homes))
rounds("next", guardians=NEW[2:])
recovered = {key: values("next", key, "--settled") for key in ("film", "wedding")}
print(f"before: {before}; settled: {settled}; recovered: {recovered}")
verdict(all("old" in it["film"] + it["wedding"] for it in (settled, recovered)))
