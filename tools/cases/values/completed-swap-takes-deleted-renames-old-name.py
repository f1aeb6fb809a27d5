#!/usr/bin/env python3
# An acknowledged value keeps a name (P1, P402), if the owner deletes or overwrites the orphan of its new name while another device completes a swap of that batch.
import hot
from hot import *

old = os.environ["KINFOLD_090"]


def run(home, *words, data=None):
    program = old if home == "laptop" else links.K
    command = [program, "--home", f"{D}/{home}", "--json", "--quiet", *words]
    return subprocess.run(command, input=data, capture_output=True, check=False)


def short(*homes):
    each(lambda home: run(home, "sync", "--at-most", "1s"), homes)


def until(is_done, step, what):
    for _ in range(30):
        if is_done():
            return
        step()
    need(False, what)


links.run = hot.run = run
KEYS = ("a", "b", "index", "will", "will2")
show = lambda what, home: print(
    what, {key: values(home, key, states=True) for key in KEYS}, flush=True
)
BATCH = os.environ.get(
    "BATCH", "--put a B --put index 1 --put b A --put will2 precious --delete will"
)
family("ann", "laptop", "tablet", "desk")
(
    put("ann", "will", "precious"),
    put("ann", "a", "A"),
    put("ann", "b", "B"),
    rounds("ann", "laptop", "tablet", "desk", count=2),
)
need(values("ann", "will", states=True) == [("precious", "acknowledged")], "the value")
k("tablet", "apply", *BATCH.split())
# The tablet is removed while its batch is pending. The laptop gets that through a relay which has missed the removal.
links.relay_down(1), k("ann", "devices", "remove", "tablet")
until(
    lambda: k("ann", "operations")["operations"][-1]["state"] == "done",
    lambda: (short("ann"), short(*G), short("ann")),
    "the removal",
)
links.relay_up(1), links.relay_down(0)
until(
    lambda: links.state("laptop", "index") == "pending",
    lambda: (short("tablet"), short("laptop")),
    "the batch",
)
put("laptop", "other" if CONTROL else "index", "edit")
links.relay_up(0)
rounds("ann", count=2)
show("before:", "ann")
need(values("ann", "will2", states=True) == [("precious", "orphaned")], "the orphans")
deleted = run("ann", "delete", "will2")
if deleted.returncode:
    need(b"discard the orphan" in deleted.stdout + deleted.stderr, "the refusal")
    k("ann", "orphans", "--discard", "will2")
show("discarded:", "ann")
rounds("laptop", "desk")  # Ann's phone is offline meanwhile.
show("desk:", "desk")
rounds("ann", "desk", "laptop", count=2)
show("ann:", "ann"), show("laptop:", "laptop")
recover("next", "ann", G[:3])
show("recovered:", "next")
verdict("precious" in values("next", "will") + values("next", "will2"))
