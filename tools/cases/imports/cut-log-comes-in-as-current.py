#!/usr/bin/env python3
"""If an old relay's log is cut off just before an acknowledged save, no wake catches up without it after the import."""

import glob
import os
import shutil
import sys

import links
from cell import GUARDIANS, becomes_whole, change, found_family, has, listens, save, service
from links import CONTROL, D, need, wake

links.start_relays(1, proxied=False)
found_family()
log = max(glob.glob(f"{D}/r0/data/mailboxes/log-*"))
end = os.path.getsize(log)
need(save("ann", "later") and not any(wake(*GUARDIANS, "ann")), "the save is acknowledged")
links.relay_down(0)
if not CONTROL:
    os.truncate(log, end)

listens["a0"] = links.contacts[0].split("@")[1]
os.mkdir(f"{D}/service")
shutil.copy(f"{D}/r0/relay.key", f"{D}/service/service.key")
change(["a0", "b0", "c0"])
need(becomes_whole(), "the cell is whole")
words = ["import", f"{D}/r0/relay.toml", "--relay", links.contacts[0]]
done = service(*words)
need(done.returncode in (0, 4), done.stderr)
if done.returncode == 0 and not CONTROL:
    sys.exit("the import has said nothing of the cut")
if wake("tablet") == [0] and not has("tablet", "later"):
    sys.exit("it has caught up without the save after the import alone")
need(done.returncode == 0 or service(*words, "--refill").returncode == 0, "the import ends")
if wake("tablet") == [0] and not has("tablet", "later"):
    sys.exit("it has caught up without the save")
wake(*GUARDIANS)
sys.exit(0 if wake("tablet") == [0] and has("tablet", "later") else "guardians do not fill it")
