#!/usr/bin/env python3
"""A move whose copy does not fit on the new cell's disks must be withdrawn, and that cell's own journals must go on."""

from machines import cell_of, operate, saves, small_disk

import os
import sys

from cell import becomes, becomes_whole, found_family, init, save, start, summary
from links import CONTROL, D, need

names = init(cells=2)
for name in names:
    small_disk(name, "size=48m")
start(*names)
need(becomes_whole(), summary())
found_family(), found_family("bob", "laptop", ("h1", "h2", "h3", "h4", "h5"))
(anns, former), (bobs, _) = cell_of("ann"), cell_of("bob")
new = 1 - former
need(
    anns != bobs and operate("move", str(bobs), "--to", str(new))[0] == 0,
    "Bob is in the other cell",
)
for photo in range(6):
    need(save("ann", f"photo{photo}", os.urandom(3 << 20)), "the photo is confirmed")
# Other files take two thirds of each disk. The 18 MiB are within `total_bytes_max`, which is half of it.
for site in "" if CONTROL else "abc":
    with open(f"{D}/{site}{new}/data/other", "wb") as file:
        file.write(bytes(32 << 20))
need(saves("bob", "before"), "the new cell works before the move")

code, said = operate("move", str(anns), "--to", str(new), seconds=60)
print(f"move: exit {code}\n{said}{summary()}")
goes_on = becomes(lambda: saves("bob", "after", 5) or os.system("sleep 2"), 20)
if code is None or not goes_on:
    sys.exit(
        f"the move has ended: {code is not None}; the new cell's own journal takes saves: {goes_on}"
    )
