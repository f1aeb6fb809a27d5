#!/usr/bin/env python3
# `sync` must not exit with 0 while every relay has turned this phone's save away.
from links import *

start_relays(1, settings="[limits]\ntotal_bytes_max = 4000000\n")
G = [f"g{i}" for i in range(5)]
phones("ann", "tablet", "bob", *G)
(
    found("ann", G),
    found("bob", G),
    add_device("ann", "tablet"),
    wake(*["ann", "tablet", *G] * 3, "ann", "tablet"),
)
k("tablet", "put", "photo", data=os.urandom(800_000)), wake("tablet")  # something for ann to fetch
k("bob", "put", "film", data=os.urandom(6_000_000))  # another user fills the relay
for i in range(15):
    wake("bob"), k("bob", "put", f"note{i}", data=os.urandom(10_000))
need(wake("bob") == [6], "the relay is full")
k("ann", "put", "note", data=os.urandom(20_000))

# A full relay says `busy` while it looks for room. With few mailboxes that takes a second each minute, and the first after a start.
relay_down(0), relay_up(0)
path.down = None if CONTROL else 400_000  # 3.2 Mbit/s
said = run("ann", "sync", "--at-most", "30s")
path.down = None
wake("tablet")
print(
    "sync:",
    said.returncode,
    said.stdout.decode()[:90],
    "\nthe note on the tablet, which synced next:",
    state("tablet", "note"),
)
sys.exit(1 if said.returncode == 0 and state("tablet", "note") == "not_found" else 0)
