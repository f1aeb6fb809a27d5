#!/usr/bin/env python3
# K12: `sync` must not exit with 0 when a relay has named facts in this very wake that never arrived.
from links import *

start_relays()
G = [f"g{i}" for i in range(5)]
(
    phones("ann", "tablet", *G),
    found("ann", G),
    add_device("ann", "tablet"),
    wake(*["ann", "tablet", *G] * 3, "ann", "tablet"),
)
relay_down(1)  # it misses all that follows
for i in range(
    2 if CONTROL else 9
):  # each round starts two logs, as another device or a new key would
    (
        k("ann", "put", f"note{i}", "x"),
        k("ann", "put", f"photo{i}", data=os.urandom(70_000)),
        wake("ann", *G[:3], "ann"),
    )
    shutil.rmtree(f"{D}/ann/data"), wake("ann")
k("ann", "put", "film", data=os.urandom(8_000_000)), wake("ann", *G[:3], "ann")
need(state("ann", "film") == "acknowledged", "the film")
relay_up(1)
path.left[0] = 4_000_000  # the path to relay 0 fails half way through the film
said = run("tablet", "sync", "--at-most", "15s")
print("sync:", said.returncode, said.stdout.decode()[:80], " the film:", state("tablet", "film"))
sys.exit(1 if said.returncode == 0 and state("tablet", "film") == "not_found" else 0)
