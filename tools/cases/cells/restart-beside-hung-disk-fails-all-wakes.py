#!/usr/bin/env python3
"""If one relay's disk hangs and another relay then restarts, wakes work again."""

import sys
import time

import cell
import hanging
import links
from links import CONTROL, need

for name in cell.init(1):
    need(cell.try_start(name, *hanging.prefix(name)), cell.log(name))
need(cell.becomes_whole(), "a whole cell"), cell.found_family()
for home in ("ann", "tablet"):
    cell.dial_only(home, "a0")  # A sound relay, which never stops.
hanging.hang("c0")
end = time.monotonic() + 6
while time.monotonic() < end:
    (
        need(cell.save("ann", f"k{time.monotonic()}"), "saves go on beside the hung disk"),
        time.sleep(0.5),
    )
if not CONTROL:
    cell.kill("b0"), cell.start("b0")
time.sleep(3)
links.k("ann", "put", "later", "x")
works = cell.becomes(lambda: links.wake("ann", "tablet") == [0, 0], 40)
print(
    "Wakes work:",
    works,
    links.run("tablet", "sync").stderr.decode()[-300:],
    cell.summary(),
    sep="\n",
)
sys.exit(int(not works))
