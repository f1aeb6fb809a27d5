#!/usr/bin/env python3
# A guardian's short wake must take every friend's small save ahead of all backlog, also if that friend has a photo waiting.
from links import *

start_relays()
G, O = [f"g{i}" for i in range(5)], [f"o{i}" for i in range(30)]
phones(*G, *O)
for o in O:
    found(o, G, rounds=0)
each(wake, G), each(wake, O), each(wake, G)
writers = O[:20]  # each saves a note, and THEN a photo
for o in writers:
    k(o, "put", "note", "small")
for o in O[20:] if CONTROL else O:  # control: only other friends have photos, as many bytes in all
    k(o, "put", "photo", data=os.urandom(6_000_000 if CONTROL else 2_000_000))
each(wake, O)
need(wake("g1", "g2") == [0, 0], "two guardians on a fast path")

path.up = path.down = 250_000  # 2 Mbit/s
for _ in range(3):  # the third guardian has three wakes of 10 s
    run("g0", "sync", "--at-most", "10s")
path.up = path.down = None
each(wake, O)
notes = sum(state(o, "note") == "acknowledged" for o in writers)
print(f"{notes} of {len(writers)} five-byte notes are acknowledged after three wakes")
sys.exit(0 if notes == len(writers) else 1)
