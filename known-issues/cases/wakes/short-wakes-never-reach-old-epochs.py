#!/usr/bin/env python3
# Each short wake must keep its progress: a device that fetches its journal again must be able to read it in the end.
from links import *

start_relays()
G = [f"g{i}" for i in range(5)]
phones("ann", *G), found("ann", G)
k("ann", "put", "note", "hello")
online = [spawn(K, "--home", f"{D}/{h}", "serve") for h in ["ann", *G[:3]]]
time.sleep(1)
for i in range(60 if CONTROL else 600):  # about three years of the default fleet's operations
    k("ann", "rotate", *["--wait", "--timeout", "60s"] * (i % 15 == 14))
k("ann", "put", "last", "one", "--wait", "--timeout", "60s")
for child in online:
    child.terminate(), child.wait()
need(wake("ann") == [0], "a last sync")
shutil.rmtree(f"{D}/ann/data")  # P17. A tablet that slept through those epochs fares the same.

path.delay, moved = 0.15, []  # a round trip of 300 ms, with no limit on speed
for _ in range(25):
    before = sum(path.moved.values())
    code = run("ann", "sync", "--at-most", "2500ms").returncode
    moved.append(sum(path.moved.values()) - before)
    if code == 0:
        break
print(
    "bytes in each wake:",
    moved,
    "\nlast exit:",
    code,
    " the note:",
    state("ann", "note"),
    " last:",
    state("ann", "last"),
)
sys.exit(0 if code == 0 and state("ann", "note") == "acknowledged" else 1)
