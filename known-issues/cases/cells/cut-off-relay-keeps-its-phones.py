#!/usr/bin/env python3
"""A relay that reaches neither twin sends its phones elsewhere, also if it still reaches a relay of another cell."""

import os
import subprocess
import sys
import time

if "IN_NAMESPACE" not in os.environ:
    os.execvp("unshare", ["unshare", "--net", "env", "IN_NAMESPACE=1", sys.executable, *sys.argv])
if subprocess.run(["ip", "link", "set", "lo", "up"], check=False).returncode:
    sys.exit(2)

from cell import (
    GUARDIANS,
    addresses,
    becomes,
    becomes_whole,
    found_family,
    init,
    log,
    service,
    summary,
    try_start,
)
from links import CONTROL, each, need, run

names = init(cells=2)
for name in names:
    # The filter knows a0 by its group.
    need(
        try_start(name, *(("setpriv", "--regid=4242", "--clear-groups") if name == "a0" else ())),
        log(name),
    )
need(becomes_whole(), "the cells are whole")
need(
    service("balance", "--empty", "1").returncode == 0 and becomes_whole(),
    "cell 0 has all journals",
)
found_family()

# One machine loses its route to the other sites. Site a dials all those connections. The control cuts it from a1 too.
ports = ", ".join(
    addresses[it].split(":")[1] for it in names if it[0] != "a" or (CONTROL and it == "a1")
)
rules = f"table ip t {{ chain o {{ type filter hook output priority 0; meta skgid 4242 tcp dport {{ {ports} }} drop; }}; }}"
need(
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=False).returncode == 0,
    "nft",
)
need(becomes(lambda: "Without a0" in summary(), 40), summary())

# Each phone has all six addresses, and picks one at random. Going elsewhere takes about a second.
homes, end = ("ann", "tablet", *GUARDIANS), time.monotonic() + 40


def wakes(home):
    while time.monotonic() < end:
        done = run(home, "sync", "--at-most", "8s")
        if done.returncode:
            return done.stderr.decode()
        time.sleep(0.5)


if failed := [it for it in each(wakes, homes, len(homes)) if it]:
    sys.exit(
        f"{len(failed)} phones had a wake of 8 s fail, though b0 and c0 serve: {failed[0]}{summary()}"
    )
