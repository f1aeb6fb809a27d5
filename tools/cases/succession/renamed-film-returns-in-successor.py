#!/usr/bin/env python3
# Once all devices have joined a successor, it shows no value that one of them had replaced or deleted (R20).
from hot import *

NEW, ALL = ["g1", "g2", "n1", "n2", "n3"], ["ann", "laptop", "tablet"]
family(*ALL, relays=1)
# The quorum is gone. The tablet saves a film, and the laptop renames it. The trigger: it then saves a note under the old name.
put("tablet", "film", "old", 200_000), wake("tablet", "laptop")
k("laptop", "rename", "film", "wedding")
if not CONTROL:
    put("laptop", "film", "note")
wake("laptop")
former = values("laptop", "film")
need("old" not in former, "the film has left its old name")

k("ann", "succeed"), links.phones(*NEW[2:]), enlist("ann", NEW, ALL[1:]), k("ann", "found")
rounds("ann", guardians=NEW)
rounds(*ALL, guardians=NEW, count=5)
need(all(k(h, "status")["own"]["phase"] == "active" for h in ALL), "all have joined")
shown = {home: values(home, "film", states=True) for home in ALL}
recover("next", "ann", NEW[2:])
recovered = values("next", "film")
print(f"former: {former}; successor: {shown}; recovered: {recovered}")
verdict(recovered == former)
