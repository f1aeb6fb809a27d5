#!/usr/bin/env python3
# A renamed film keeps a name on a metered device, also if the first release with cells saves a note under its old name.
import hot
from hot import *

upgraded = links.run


def run(home, *words, data=None):
    if home != "laptop" or CONTROL:
        return upgraded(home, *words, data=data)
    command = [os.environ["KINFOLD_CELLS"], "--home", f"{D}/{home}", "--json", "--quiet", *words]
    return subprocess.run(command, input=data, capture_output=True, check=False)


links.run = hot.run = run
family("ann", "tablet", "laptop")
put("ann", "film", "old", 200_000), rounds("ann", "tablet", "laptop")
k("ann", "rename", "film", "wedding"), rounds("ann", "laptop")
need(values("laptop", "wedding", "--settled") == ["old"], "the rename")
put("laptop", "film", "note"), rounds("laptop"), metered("tablet"), metered("tablet")
got = {it["key"]: values("tablet", it["key"]) for it in k("tablet", "list")["keys"]}
print("the metered tablet shows", got)
need("note" in got["film"], "the note")
verdict(any("old" in it for it in got.values()))
