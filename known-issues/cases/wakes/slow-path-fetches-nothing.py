#!/usr/bin/env python3
# A guardian on a steady 256 kbit/s path, with eight relays and a photo from each friend, must keep some of what it downloads.
from links import *

start_relays(2 if CONTROL else 8)  # docs/relays.md sizes the service as 8 relays
G, O = [f"g{i}" for i in range(5)], [f"o{i}" for i in range(30)]
phones(*G, *O)
for o in O:
    found(o, G, rounds=0)
each(wake, G), each(wake, O), each(wake, G)
each(
    lambda o: (
        k(o, "put", "photo", data=os.urandom(400_000)),
        k(o, "put", "note", "small"),
        wake(o),
    ),
    O,
)
need(wake("g1", "g2") == [0, 0], "two guardians on a fast path")

path.up = path.down = 32_000
before, dials = path.moved["down"], path.dials
report = json.loads(run("g0", "sync", "--at-most", "60s").stdout)
got, dials = path.moved["down"] - before, path.dials - dials
path.up = path.down = None
each(wake, O)
notes = sum(state(o, "note") == "acknowledged" for o in O)
print(
    f"in 60 s: {got} bytes downloaded on {dials} connections, {report['facts_stored']} facts kept, {notes} of 30 notes acknowledged;",
    {s["cause"] for s in report["shortfalls"]},
)
sys.exit(0 if report["facts_stored"] >= 10 else 1)  # 60 s carry about 29 chunks
