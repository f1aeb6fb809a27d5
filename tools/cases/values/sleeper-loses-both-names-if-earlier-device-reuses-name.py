#!/usr/bin/env python3
"""A renamed value, or what replaced it, shows under one of its names on an upgraded sleeper, also if a device of 0.9.0 reuses the old name."""

import sleeper
from sleeper import *

upgraded = links.run


def run(home, *words, data=None):
    if home != "laptop" or CONTROL:
        return upgraded(home, *words, data=data)
    command = [os.environ["KINFOLD_090"], "--home", f"{D}/{home}", "--json", "--quiet", *words]
    return subprocess.run(command, input=data, capture_output=True, check=False)


links.run = sleeper.run = run
family("tablet", "laptop")
both = ["ann", "laptop", *G] * 2 + ["ann", "laptop"]
k("ann", "put", "draft", "my will"), wake(*both, "tablet")
need(shown("tablet", "--settled") == {"draft": [7]}, "the draft")

k("ann", "rename", "draft", "will"), wake(*both)
k("laptop", "put", "draft", "shopping"), wake("laptop", *both)
k("ann", "put", "will", data=os.urandom(200_000)), wake(*both), compact()
metered_wake("tablet"), metered_wake("tablet")
view = shown("tablet", "--settled")
print("the tablet shows", view)
sys.exit(int(not (view is None or "will" in view or 7 in view.get("draft", []))))
