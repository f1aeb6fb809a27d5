#!/usr/bin/env python3
# A renamed photo keeps its old name beside a note, whichever of the two devices still runs the first release with cells.
from hot import *

RELEASED = os.environ["KINFOLD_CELLS"]
links.start_relays(1, proxied=False)
links.K = RELEASED
family("ann", "tablet", relays=0)
# A phone never goes back, so the three rounds upgrade one after the other.
programs = {"ann": RELEASED, "tablet": RELEASED}


def on(home, call, *args):
    links.K = programs[home]
    return call(home, *args)


for name in ("both", "renamer", "writer"):
    put("ann", name, "photo", 200_000)
rounds("ann", "tablet")

shown = {}
for name, renamer, writer in [
    ("both", "ann", "tablet"),
    ("renamer", "ann", "tablet"),
    ("writer", "tablet", "ann"),
]:
    on(renamer, k, "rename", name, f"{name}-new"), on(renamer, wake), on(writer, wake)
    on(writer, put, name, "note"), on(writer, wake)
    for _ in range(20):
        links.K = RELEASED
        metered(*G), on(writer, wake), on(renamer, wake)
        if all("note" in on(home, values, name, "--settled") for home in programs):
            break
    programs["ann"] = K
    shown[name] = [on(home, values, name, "--settled") for home in programs]
print(shown)
verdict(all(it == ["note", "photo"] for both in shown.values() for it in both))
