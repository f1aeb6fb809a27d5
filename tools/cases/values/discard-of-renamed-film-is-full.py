#!/usr/bin/env python3
# The orphans of a removed device's rename of a 1.5 MB film can be discarded in a 4 MiB journal that holds only that film (P97).
from hot import *

short = lambda *homes: each(lambda home: run(home, "sync", "--at-most", "1s"), homes)
init = links.phones


def phones(*homes):
    init(*homes)
    for home in homes:
        open(f"{D}/{home}/phone.toml", "a").write("[limits]\njournal_bytes_max = 4194304\n")


links.phones = phones
family("ann", "tablet")
put("ann", "film", "film", int(os.environ.get("SIZE", 1_500_000))), rounds("ann", "tablet", count=1)
k(
    "tablet", "rename", "film", "movie" if CONTROL else "clip"
)  # The control's new name sorts after the old one.
if os.environ.get("FILL", "0") == "1":
    put("ann", "other", "other", 1_200_000), rounds("ann", count=1)
k("ann", "devices", "remove", "tablet"), wake("ann")
links.relay_down(1)
for _ in range(10):
    if devices("ann") == ["ann"]:
        break
    short(*G), short("ann")
links.relay_up(1), links.relay_down(0), short("tablet"), short("ann"), links.relay_up(0)
rounds("ann", count=1)
show = lambda: print(
    [it["key"] for it in k("ann", "orphans")["orphans"]],
    k("ann", "status")["own"]["bytes"],
    "bytes",
    values("ann", "film", states=True),
)
show(), need(k("ann", "orphans")["orphans"], "the orphans")
done = run("ann", "orphans", "--discard", *os.environ.get("KEYS", "").split())
print(done.returncode, done.stdout, done.stderr), show()
verdict(done.returncode == 0)
