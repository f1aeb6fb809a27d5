#!/usr/bin/env python3
# An acknowledged value keeps a name (P1, P402), if the owner discards half of a swap that the first release with batches wrote, while another device completes it.
import hot
from hot import *

EARLIER = {"laptop": os.environ["KINFOLD_090"], "tablet": os.environ["KINFOLD_CELLS"]}


def run(home, *words, data=None):
    program = EARLIER.get(home, links.K)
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
KEYS = ("index", "will", "will2")
show = lambda what, home: print(
    what, {key: values(home, key, states=True) for key in KEYS}, flush=True
)
BATCH = "--put index 1 --put will A --put will2 precious"
family("ann", "laptop", "tablet", "desk")
(
    put("ann", "will", "precious"),
    put("ann", "will2", "A"),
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
need(("precious", "orphaned") in values("ann", "will2", states=True), "the orphans")
k("ann", "orphans", "--discard", "will2")
show("discarded:", "ann")
rounds("laptop", "desk")  # Ann's phone is offline meanwhile.
show("desk:", "desk")
rounds("ann", "desk", "laptop", count=2)
show("ann:", "ann"), show("laptop:", "laptop")
recover("next", "ann", G[:3])
show("recovered:", "next")
verdict("precious" in values("next", "will") + values("next", "will2"))
