#!/usr/bin/env python3
"""A restore that is refused for want of room changes nothing."""

import os
import sys

from cell import (
    GUARDIANS,
    found_family,
    init,
    journal_of,
    partition_of,
    save,
    service,
    start,
    status,
)
from links import CONTROL, D, k, need, run, wake
from operating import must, whole

LIMIT = 4_000_000
start(*init(cells=2, settings=f"limits.total_bytes_max = {LIMIT}")), whole()
found_family(), found_family("bob", "laptop", ("h1", "h2", "h3", "h4", "h5"))
anns, bobs = (partition_of(journal_of(it)) for it in ("ann", "bob"))
need(anns != bobs, "two partitions")
must("move", str(anns), "--to", "0"), must("move", str(bobs), "--to", "1"), whole()
need(save("bob", "note"), "Bob's save")
must("backup", f"{D}/backup")

# Ann's saves fill cell 0. Bob's cell stays nearly empty.
held = lambda: min(status()[name]["held_bytes"] for name in ("a0", "b0", "c0"))
for index in range(0 if CONTROL else 1000):
    room = LIMIT - held()
    if room < 3000:
        break
    need(save("ann", f"photo{index}", os.urandom(min(room // 2, 500_000))), "it fits")
while not CONTROL and held() < LIMIT:
    k("ann", "rotate"), [wake("ann", *GUARDIANS) for _ in range(3)]
need(wake("laptop") == [0], "Bob's laptop catches up")

done = service("restore", f"{D}/backup")
print(f"`restore` exits with {done.returncode}. {done.stderr.decode()}")
if done.returncode == 0:
    sys.exit(0)
done = run("laptop", "sync", "--at-most", "10s")
print(f"Bob's laptop, in the other cell, exits with {done.returncode}. {done.stderr.decode()}")
sys.exit(0 if done.returncode == 0 else 1)
