#!/usr/bin/env python3
"""A relay of 0.9.0 that was once killed amid an upload, ran on and was stopped cleanly, has lost nothing, and can be imported."""

import glob
import os
import shutil
import sys

import links
from cell import GUARDIANS, becomes_whole, change, found_family, listens, service
from links import CONTROL, D, K, k, need, relay_down, relay_up, relays, spawn, state, wake

links.K = os.environ[f"KINFOLD_{os.environ.get('V', '090')}"]
links.start_relays(1, proxied=False)
found_family()
size = lambda: sum(map(os.path.getsize, glob.glob(f"{D}/r0/data/mailboxes/log-*")))
# A kill tears a write only if it comes amid one, so there are several.
for index in range(int(os.environ.get("KILLS", "5"))):
    k("ann", "put", f"film{index}", "--file", "-", data=os.urandom(4 << 20))
    before, sync = size(), spawn(links.K, "--home", f"{D}/ann", "sync", "--at-most", "10s")
    while size() < before + (1 << 20) and sync.poll() is None:
        pass
    relays[0].terminate() if CONTROL else relays[0].kill()
    relays[0].wait(), sync.kill(), sync.wait()
    need(relay_up(0) and wake("ann") == [0], "the relay runs on, and has the film")
need(not any(wake(*GUARDIANS[:3], "ann", "tablet")), "all sync")
need(state("tablet", f"film{index}") == "acknowledged", "all is acknowledged")
relay_down(0)

links.K = K
listens["a0"] = links.contacts[0].split("@")[1]
os.mkdir(f"{D}/service")
shutil.copy(f"{D}/r0/relay.key", f"{D}/service/service.key")
change(["a0", "b0", "c0"])
need(becomes_whole(), "the cell is whole")
done = service("import", f"{D}/r0/relay.toml", "--relay", links.contacts[0])
print("The import exits with", done.returncode, done.stdout.decode(), done.stderr.decode())
sys.exit(int(done.returncode != 0))
