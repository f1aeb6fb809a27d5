#!/usr/bin/env python3
# A guardian of 100 friends must refill a wiped relay at about the pace of its path, and not cut its own link again and again.
from links import *

start_relays(1)
G, O = [f"g{i}" for i in range(5)], [f"o{i}" for i in range(30 if CONTROL else 100)]
phones(*G, *O)
for o in O:
    found(o, G, rounds=0)
each(wake, G)
online = spawn(K, "--home", f"{D}/g0", "serve")
each(lambda o: ([k(o, "put", f"k{i}", data=os.urandom(60_000)) for i in range(3)], wake(o)), O, 2)
need(wake("g0") == [0], "the guardian holds all"), online.terminate(), online.wait()
relay_down(0), shutil.rmtree(f"{D}/r0/data"), relay_up(0)

path.up, sent, dials = 250_000, path.moved["up"], path.dials  # 2 Mbit/s
run("g0", "sync", "--at-most", "20s")
sent, dials, path.left[0] = path.moved["up"] - sent, path.dials - dials, -1
time.sleep(2)
kept = sum(
    os.path.getsize(f"{folder}/{name}")
    for folder, _, names in os.walk(f"{D}/r0/data")
    for name in names
)
print(f"in 20 s: {sent} bytes sent on {dials} connections, and the relay's files have {kept}")
sys.exit(0 if kept > sent / 2 else 1)
