#!/usr/bin/env python3
# A value that a device has deleted in a successor stays deleted when a further device joins.
from hot import *

NEW = ["g1", "g2", "n1", "n2", "n3"]
links.start_relays(1)
family("ann", "tablet", "laptop", relays=0)
put("tablet", "film", "old", 12_000_000), rounds("tablet", "laptop", count=1)
need(values("laptop", "film", "--settled") == ["old"], "the film is acknowledged")

# Three guardians are gone. The phone, which has not heard of the film, makes the successor.
(
    k("ann", "succeed"),
    links.phones(*NEW[2:]),
    enlist("ann", NEW, ["tablet", "laptop"]),
    k("ann", "found"),
)
rounds("ann", guardians=NEW)

# The tablet joins, and copies the film. The trigger: its link is cut amid the upload of that copy.
for _ in range(6):
    if not CONTROL:
        links.path.left[0] = 2_000_000
    run("tablet", "sync", "--at-most", "3s")
    links.path.left.clear()
    if run("tablet", "get", "film").returncode == 0:
        break
    rounds("ann", guardians=NEW, count=1)
need(values("tablet", "film") == ["old"], "the tablet has copied the film")

# Ann deletes it there. From now on the tablet is on a metered link.
(
    k("tablet", "delete", "film"),
    metered("tablet"),
    rounds("ann", guardians=NEW, count=1),
    metered("tablet"),
)
need(
    '"film"' not in run("tablet", "list", "--pending").stdout.decode(), "the delete is acknowledged"
)

rounds("laptop", "ann", guardians=NEW, count=4), metered("tablet")
need(
    all(k(home, "status")["own"]["phase"] == "active" for home in ("ann", "tablet", "laptop")),
    "all have joined",
)
shown = {home: values(home, "film", "--settled") for home in ("ann", "laptop")}
recover("next", "ann", NEW[2:])
recovered = values("next", "film")
print(f"settled after the acknowledged delete: {shown}; recovered: {recovered}")
verdict(not any([*shown.values(), recovered]))
