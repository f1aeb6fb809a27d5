#!/usr/bin/env python3
# Three guardians finish a recovery after a thief's fills, though one of them runs 1f96463d and so gives no bypass.
import filling
import links
from filling import *

OLD = os.environ["KINFOLD_CELLS"]
swap = lambda c: [OLD, *c[1:]] if c[2] == f"{D}/g0" else c
_spawn, _run = links.spawn, subprocess.run
links.spawn = filling.spawn = spawn = lambda *c, **m: _spawn(*swap(c), **m)
subprocess.run = lambda c, **m: _run(swap(c), **m)
G = [f"g{i}" for i in range(5)]
start_relays(settings=LIMITS, proxied=False)
set_up(G)
relay_down(0), relay_down(1)
G = G[:3]  # the other two are lost
fill_guardians(G, differently=True)
# Seven notes fill g0's share to the brim.
put_back()
hub = spawn(K, "--home", f"{D}/{HUB}", "serve", "--metered")
need(cell.becomes(lambda: sync("t2", 2) is not None and phase(HUB) == "active"), "the hub")
for i in range(7):
    k(HUB, "put", f"a{i}", "--file", "-", data=os.urandom(48000))
hub.terminate(), hub.wait()
hub, before = spawn(K, "--home", f"{D}/{HUB}", "serve"), k("g0", "status")["held"][0]["bytes"]
need(
    cell.becomes(
        lambda: (
            sync("g0", 5) is not None and k("g0", "status")["held"][0]["bytes"] > before + 7 * 48000
        )
    ),
    "the notes",
)
hub.terminate(), hub.wait()
# The trigger: the relays get the seventh in one run with an eighth.
for name in "" if CONTROL else "bc":
    k(HUB, "put", name, "--file", "-", data=os.urandom(64000))
relay_up(0), relay_up(1), sync(HUB), sync(HUB)
asked = k("new", "recover", k("g0", "link", "ann")["link"])
for home in G:
    k(home, "requests", asked["request"]), k(home, "approve", asked["code"])
for _ in range(20):
    for home in (*G, "new"):
        sync(home, 20)
    if (now := k("new", "recover"))["state"] == "done":
        break
print("The recovery is", now["state"], "and the note is", state("new", "note"))
sys.exit(int(now["state"] != "done" or state("new", "note") != "acknowledged"))
