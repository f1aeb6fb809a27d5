#!/usr/bin/env python3
# Three guardians finish a recovery after a theft, though one loses its data folder when it has closed and the relays hold all.
import filling
from filling import *

start_relays(settings=LIMITS, proxied=False)
filling.LIMITS += (
    f"total_bytes_max = {64 * QUOTA}\n"  # the default proportion: a phone's share is 6.4 quotas
)
G = [f"g{i}" for i in range(5)]
set_up(G)
for home in THIEF:
    settings = (
        open(f"{D}/{home}/phone.toml").read().replace(f"= {64 * QUOTA}\n", f"= {6400 * QUOTA}\n")
    )
    open(f"{D}/{home}/phone.toml", "w").write(settings)
G = G[:3]  # the other two are lost
held = lambda: [k(it, "status")["held"][0]["bytes"] for it in G]
SIZE = int(os.environ.get("SIZE", 64060))


def save_notes(home):
    os.makedirs(folder := f"{D}/notes.{home}")
    for i in range(2_300_000 // SIZE):
        with open(f"{folder}/{home}-{i}", "wb") as file:
            file.write(os.urandom(SIZE))
    k(home, "import", folder)


# A new key gives this phone the youngest log, which relays send last.
(
    k(HUB, "replace-key"),
    [sync(it) for it in (HUB, *G) * 5],
    each(sync, THIEF),
    each(sync, G),
    each(sync, THIEF),
)
# g0 gets 37 notes straight from the thief's phone.
relay_down(0), relay_down(1)
for i in range(NOTES := int(os.environ.get("NOTES", 37))):
    k(HUB, "put", f"a{i}", "--file", "-", data=os.urandom(61600))
hub = spawn(K, "--home", f"{D}/{HUB}", "serve")
need(cell.becomes(lambda: sync("g0", 5) is not None and held()[0] > NOTES * 60000), "the note")
hub.terminate(), hub.wait()
# The relays get 7.7 quotas, and then the last of those in one run with the next.
k(HUB, "put", "b", "--file", "-", data=os.urandom(65000))
others = [it for it in THIEF if it != HUB]
each(save_notes, others), relay_up(0), relay_up(1), each(sync, others, 1)
sync("g1"), sync("g2"), sync("g0")  # each fills its share
(
    relay_down(0),
    relay_down(1),
    [shutil.rmtree(f"{D}/r{i}/data") for i in (0, 1)],
    relay_up(0),
    relay_up(1),
)
each(sync, others, 1)
print("Filled:", held())
asked = k("new", "recover", k("g0", "link", "ann")["link"])
for home in G:
    k(home, "requests", asked["request"]), k(home, "approve", asked["code"])
sync("g1"), sync("g2")
print("The relays take all:", sync(HUB), sync(HUB), k(HUB, "status")["own"]["bytes"])
for home in ("g0", "g1", "g2", "g1", "g0"):
    sync(home)
print("Before:", held())
if not CONTROL:
    shutil.rmtree(f"{D}/g0/data")
for _ in range(40):
    for home in (*G, "new"):
        sync(home)
    if (now := k("new", "recover"))["state"] == "done":
        break
print("After:", held(), k("new", "status")["own"]["bytes"])
print("The recovery is", now["state"], "and the note is", state("new", "note"))
print([(it["name"], it["trouble"]) for it in k("new", "status")["own"].get("members", [])])
need(now["state"] in ("done", "committed"), "the commit")
sys.exit(int(now["state"] != "done" or state("new", "note") != "acknowledged"))
