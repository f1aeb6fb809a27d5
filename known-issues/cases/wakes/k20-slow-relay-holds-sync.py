#!/usr/bin/env python3
# K20: with one good mailbox that has all, `sync` must succeed and a copy must be quick, however slow the other relay's link is.
from links import *

start_relays()
G = [f"g{i}" for i in range(5)]
phones("ann", *G), found("ann", G)
k("ann", "put", "film", data=os.urandom(20_000_000)), wake("ann")
results = []
for slow, g in enumerate(G[:2]):  # the guardian asks one of the two first: try each
    path.own = {} if CONTROL else {slow: 100_000}
    report = json.loads(run(g, "sync", "--at-most", "15s").stdout)
    print(
        f"copy with relay {slow} at 100 KB/s: caught_up {report['caught_up']}, {report['facts_stored']} of 307 facts in {report['elapsed_ms']} ms"
    )
    results.append(report["caught_up"])
path.own = {} if CONTROL else {0: 4_000}  # too slow for any frame of chunks, so it never gets one
k("ann", "put", "photo", data=os.urandom(300_000))
said = run("ann", "sync", "--at-most", "45s")
path.own = {}
print("upload with relay 0 at 4 KB/s:", said.returncode, said.stderr.decode())
sys.exit(0 if all(results) and said.returncode == 0 else 1)
