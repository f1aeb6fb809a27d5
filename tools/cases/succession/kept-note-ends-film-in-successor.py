#!/usr/bin/env python3
# A renamed film keeps a name in a successor, if its rename never came and a later note under the old name is kept.
from hot import *

family("ann", "tablet")
put("ann", "film", "old", 200_000), rounds("ann", "tablet", count=1)
k("tablet", "rename", "film", "wedding"), put("tablet", "film", "note")
# The trigger: the tablet's last wake is metered, so only the note leaves it.
wake("tablet") if CONTROL else metered("tablet")
wake("ann")
print("former:", values("ann", "film", states=True), values("ann", "wedding", states=True))
k("ann", "succeed")
need("film" in [it["key"] for it in k("ann", "orphans")["orphans"]], "the note is an orphan")
done = run("ann", "orphans", "--keep")
got = {key: values("ann", key) for key in ("film", "wedding")}
print("orphans --keep:", done.returncode, got)
verdict("old" in got["film"] + got["wedding"])
