#!/usr/bin/env python3
"""A relay that reaches neither twin sends its phones elsewhere, also if it still reaches a relay of another cell."""

import os
import re
import subprocess
import sys
import urllib.request

if "IN_NAMESPACE" not in os.environ:
    os.execvp("unshare", ["unshare", "--net", "env", "IN_NAMESPACE=1", sys.executable, *sys.argv])
if subprocess.run(["ip", "link", "set", "lo", "up"], check=False).returncode:
    sys.exit(2)

from cell import (
    GUARDIANS,
    addresses,
    becomes,
    becomes_whole,
    dial_only,
    found_family,
    init,
    journal_of,
    log,
    own_settings,
    partition_of,
    service,
    summary,
    try_start,
)
from links import CONTROL, need, run
from ports import free_port
from slowsync import first_failed_wake

port = free_port()
own_settings["a0"] = f', metrics = "127.0.0.1:{port}"'
names = init(cells=2)
for name in names:
    # The filter knows a0 by its group.
    need(
        try_start(name, *(("setpriv", "--regid=4242", "--clear-groups") if name == "a0" else ())),
        log(name),
    )
need(becomes_whole(), "the cells are whole")
found_family()
# Cell 1 keeps partitions, or it would not count as a cell that a0 reaches.
partition = partition_of(journal_of("ann"))
need(
    service("move", f"{partition}-{partition}", "--to", "0").returncode == 0 and becomes_whole(),
    "cell 0 has the journal",
)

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

opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sent_elsewhere():
    text = opener.open(f"http://127.0.0.1:{port}/metrics", timeout=10).read().decode()
    return int(re.search(r"^kinfold_legs_failed_total (\d+)", text, re.MULTILINE)[1])


def is_sent_elsewhere():
    """The wake is too short to be sent elsewhere after the 10 s for which a lost cell is refused."""
    before = sent_elsewhere()
    run("tablet", "sync", "--at-most", "3s")
    return sent_elsewhere() > before


# The tablet picks between two addresses, and the others among all six.
dial_only("tablet", "a0", "b0")
if failure := first_failed_wake(("ann", "tablet", *GUARDIANS)):
    sys.exit(failure)

# A cell counts as lost after 5 s, which are long over.
dial_only("tablet", "a0")
if not becomes(is_sent_elsewhere, 20):
    sys.exit(f"a0 keeps a phone, though b0 and c0 serve: {summary()}")
