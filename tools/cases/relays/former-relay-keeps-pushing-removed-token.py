#!/usr/bin/env python3
"""After `push-token remove` and a wake, a relay with which the phone still syncs must send it no push, though its app now lists another."""

import os
import sys
import time

import links
import pushing
from links import CONTROL, D, k, need, wake

G, MOVE = ["g1", "g2", "g3", "g4", "g5"], os.environ.get("MOVE") == "1"
pushing.start_pushing_relays(1, "pushes = 60\nperiod_s = 120\nphone_gap_s = 1")
links.phones("ann", "new", *G), links.found("ann", G), pushing.register(*G)
[old] = links.contacts

os.mkdir(f"{D}/r1")
with open(f"{D}/r1/relay.toml", "w") as file:
    file.write(f'listen = "127.0.0.1:{links.free_port()}"\n')
listed = old if CONTROL else links.relay_up(1)  # The trigger: g1's app gets another relay.

if MOVE:  # The twin: that app is on a new handset.
    k("handset", "init", "g1", "--relay", listed)
    asked = k("handset", "move", "request")
    k("g1", "move", "out", asked["request"], "--code", asked["code"], "--parcel", f"{D}/parcel")
    receipt = k("handset", "move", "in", f"{D}/parcel")["receipt"]
    k("handset", "move", "unlock", k("g1", "move", "finish", receipt)["key"])
    home = "handset"
else:
    with open(f"{D}/g1/phone.toml") as file:
        settings = file.read().replace(old, listed)
    with open(f"{D}/g1/phone.toml", "w") as file:
        file.write(settings)
    k("g1", "push-token", "remove")
    home = "g1"
for _ in range(2):
    need(old in k(home, "sync", "--at-most", "20s")["level"], "g1 still syncs with Ann's relay")
time.sleep(2), pushing.seen.clear()

asked = k("new", "recover", k("g2", "link", "ann")["link"])
k("g2", "requests", asked["request"]), wake("g2")
deadline = time.monotonic() + 60
while not all(pushing.pushes(g, "question") for g in G[2:]):
    need(time.monotonic() < deadline, "the other guardians get the question"), time.sleep(0.2)
time.sleep(3)
got = [kind for _, token, kind, _ in pushing.seen if token == "g1"]
print("Pushes to the token that was given up:", got)
sys.exit(int(bool(got)))
