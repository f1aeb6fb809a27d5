#!/usr/bin/env python3
"""If the bar of a relay of 0.9.0 is deleted after its import, no wake there catches up without the service's saves."""

import os
import shutil
import sys

import links
from cell import (
    GUARDIANS,
    becomes_whole,
    change,
    found_family,
    has,
    kill,
    listens,
    save,
    service,
)
from links import CONTROL, D, K, need, wake

NAMES, OLD = ["a0", "b0", "c0"], os.environ["KINFOLD_090"]

links.K = OLD
links.start_relays(1, proxied=False)
found_family()
links.relay_down(0)

links.K = K
listens["a0"] = links.contacts[0].split("@")[1]
os.mkdir(f"{D}/service")
shutil.copy(f"{D}/r0/relay.key", f"{D}/service/service.key")
change(NAMES)
need(becomes_whole(), "the cell is whole")
done = service("import", f"{D}/r0", "--relay", links.contacts[0])
need(done.returncode == 0, done.stderr)

links.K = OLD
wake(*GUARDIANS)
need(save("ann", "later") and not any(wake(*GUARDIANS, "ann")), "the save is acknowledged")
if not CONTROL:
    kill(*NAMES)
    shutil.rmtree(f"{D}/r0/data/mailboxes/origin.new")
    need(links.relay_up(0), "the old relay runs")
if wake("tablet") == [0] and not has("tablet", "later"):
    sys.exit("it has caught up without the save")
wake(*GUARDIANS)
sys.exit(0 if wake("tablet") == [0] and has("tablet", "later") else "guardians do not fill it")
