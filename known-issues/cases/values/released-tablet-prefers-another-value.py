#!/usr/bin/env python3
# Concurrent values have one order (P22), also if one device runs the first release with cells and the other has renamed a large value.
import hot
from hot import *

upgraded = links.run


def run(home, *words, data=None):
    if home != "tablet" or CONTROL:
        return upgraded(home, *words, data=data)
    command = [os.environ["KINFOLD_CELLS"], "--home", f"{D}/{home}", "--json", "--quiet", *words]
    return subprocess.run(command, input=data, capture_output=True, check=False)


links.run = hot.run = run
family("ann", "tablet")
put("ann", "film", "old", 200_000), rounds("ann", "tablet")
k("ann", "rename", "film", "wedding"), put("ann", "film", "note")
for n in range(20):
    put("tablet", f"other{n}", "x")
put("tablet", "film", "edit"), rounds("ann", "tablet", count=3)
got = [values(home, "film", "--settled") for home in ("ann", "tablet")]
print("the phone and the tablet show", got)
need(all(sorted(it) == ["edit", "note"] for it in got), "both values")
verdict(got[0] == got[1])
