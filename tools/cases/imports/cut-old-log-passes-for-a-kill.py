#!/usr/bin/env python3
"""An old relay's log has lost its end amid a confirmed save, and the relay has run on. After the upgrade no sync ends with 0 without that save."""

import glob
import os
import sys

import links
from cell import GUARDIANS, found_family, has, save
from links import CONTROL, D, K, need, relay_down, relay_up, state, wake

links.K = os.environ[f"KINFOLD_{os.environ.get('V', '090')}"]
links.start_relays(1, proxied=False), found_family()
log = max(glob.glob(f"{D}/r0/data/mailboxes/log-*"))
end = os.path.getsize(log)
need(save("ann", "later", os.urandom(30_000)), "the save is confirmed")
wake(*GUARDIANS, "ann"), need(state("ann", "later") == "acknowledged", "it is acknowledged")
relay_down(0)
CONTROL or os.truncate(log, end + 15_000)
need(relay_up(0), "the old relay runs on")
found_family("bob", "laptop", ("h1", "h2", "h3", "h4", "h5"))  # Somebody else writes to it.
relay_down(0)
links.K = K
need(relay_up(0), "the upgraded relay starts")
code = wake("tablet")[0]
print(f"The tablet's sync exits with {code}. It has the save: {has('tablet', 'later')}")
sys.exit(int(code == 0 and not has("tablet", "later")))
