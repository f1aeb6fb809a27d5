#!/usr/bin/env python3
# Deleting a large value sends no other large value over a metered link, however often that key was saved before.
from hot import family, metered, put, rounds, values, verdict
from links import CONTROL, k, need, path, start_relays

start_relays(2)
family("ann", "tablet", relays=0)
put("ann", "film", "film", 20 << 20)
for i in range(20 if CONTROL else 45):
    put("ann", "essay", f"essay{i}", 70_000)
rounds("ann")
need(k("ann", "status")["own"]["pending_facts"] == 0, "all is acknowledged")
k("ann", "delete", "essay"), put("ann", "note", "milk"), rounds("ann")
before = path.moved["down"]
metered("tablet")
got = path.moved["down"] - before
print(f"the metered tablet got {got:,} bytes, and shows", values("tablet", "note"))
verdict(got < 1 << 20 and values("tablet", "note") == ["milk"])
