#!/usr/bin/env python3
"""A move whose new cell reaches the former one only within each site must wait or be refused, and saves must go on."""

from machines import cell_of, operate, saves

import subprocess
import sys

from cell import addresses, becomes_whole, found_family, init, log, summary, try_start
from links import CONTROL, need

names = init(cells=2)
# A group id for each relay lets the firewall tell who dials.
groups = {name: 5000 + index for index, name in enumerate(names)}
rules = ["add table inet sites", "add chain inet sites out { type filter hook output priority 0; }"]
for one in names:
    for other in (it for it in names if it[0] != one[0] and it[1] != one[1] and not CONTROL):
        port = addresses[other].split(":")[1]
        rules.append(f"add rule inet sites out meta skgid {groups[one]} tcp dport {port} drop")
need(
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules).encode(), check=False).returncode
    == 0,
    "nft",
)
for name in names:
    need(try_start(name, "setpriv", "--regid", str(groups[name]), "--clear-groups"), log(name))
need(becomes_whole(), summary())
found_family()
need(saves("ann", "before"), "the service works before the move")

partition, former = cell_of("ann")
print("move:", *operate("move", str(partition), "--to", str(1 - former), seconds=25))
if not saves("ann", "during"):
    print("withdrawal:", *operate("move", str(partition), "--to", str(former), seconds=15))
    saves("ann", "after", 10)
    sys.exit(f"all six relays run, and the moved partition takes no save:\n{summary()}")
