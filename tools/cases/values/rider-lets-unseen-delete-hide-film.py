#!/usr/bin/env python3
# An acknowledged put survives a delete whose device held no value of it, nor any save that had replaced it.
from hot import *

links.start_relays(1)
family("ann", "tablet", "laptop", relays=0)
put("ann", "film", "stub"), rounds("ann", "tablet", "laptop", count=1)

# The trigger: the tablet autosaves more versions than a list holds, so the phone's large edit needs riders.
for i in range(30 if CONTROL else 60):
    put("tablet", "film", f"cut-{i}", 70_000)
wake("tablet", "ann"), put("ann", "film", "final", 3_000_000), metered("ann")

# The guardians' wakes are cut short, so they acknowledge the notes and only the first few versions.
for g in G * 2:
    links.path.left[0] = 450_000
    for _ in range(30):
        if links.path.left[0] >= 0:
            run(g, "sync", "--at-most", "1s")
    links.path.left.clear()
metered("tablet")
before = values("tablet", "film", "--settled")
need(
    len(before) == 1 and before[0] in [f"cut-{i}" for i in range(20)],
    ("an early version is acknowledged", before),
)

# The laptop is on a metered link. It has none of the versions, and deletes the stub that it shows.
metered("laptop")
need(values("laptop", "film", "--history") == ["stub"], "the laptop has only the stub")
k("laptop", "delete", "film"), metered("laptop"), metered(*G), metered("tablet")
done = run("tablet", "get", "film", "--settled")
after = values("tablet", "film", "--settled") if done.returncode == 0 else []
print(f"settled: {before}, and after the laptop's delete {after}")
verdict(any(it.startswith("cut-") for it in after))
