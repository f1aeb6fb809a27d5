#!/usr/bin/env python3
"""If phones go back from the cells to an old relay that then loses a save, no wake catches up without it after the import."""

import shutil
import sys

import links
from cell import (
    GUARDIANS,
    becomes_whole,
    dial_only,
    found_family,
    has,
    init,
    listens,
    save,
    service,
    start,
)
from links import CONTROL, D, need, wake

start(*init())
need(becomes_whole(), "the cell is whole")
found_family()
links.start_relays(1, proxied=False)
links.relay_down(0)
shutil.rmtree(f"{D}/r0/data")
shutil.copy(f"{D}/service/service.key", f"{D}/r0/relay.key")
old = links.relay_up(0)
listens["old"] = old.split("@")[1]
for home in ("ann", *GUARDIANS):
    dial_only(home, "old")
wake("ann", *GUARDIANS)
need(save("ann", "later") and not any(wake(*GUARDIANS, "ann")), "the save is acknowledged")
links.relay_down(0)
if not CONTROL:
    shutil.rmtree(f"{D}/r0/data")
    links.relay_up(0)
    links.relay_down(0)
done = service("import", f"{D}/r0/relay.toml", "--relay", old)
need(done.returncode == 0, done.stderr)
if wake("tablet") == [0] and not has("tablet", "later"):
    sys.exit("it has caught up without the save")
for home in GUARDIANS:
    dial_only(home, "a0")
wake(*GUARDIANS)
sys.exit(0 if wake("tablet") == [0] and has("tablet", "later") else "guardians do not fill it")
