#!/usr/bin/env python3
"""A relay of 0.9.0 that was twice killed amid an upload, ran on and was stopped cleanly, has lost nothing, and can be imported."""

import os
import resource
import shutil
import sys
import time

import links
from cell import GUARDIANS, becomes_whole, change, found_family, listens, service
from links import CONTROL, D, K, k, need, relay_down, relay_up, relays, spawn, state, wake

# The log goes on in another file once it has a mebibyte.
TORN_AT = (100 * 4096, 200 * 4096)

links.K = os.environ[f"KINFOLD_{os.environ.get('V', '090')}"]
links.start_relays(1, proxied=False)
found_family()
log = f"{D}/r0/data/mailboxes/log-{0:016x}"
k("ann", "put", "film", "--file", "-", data=os.urandom(4 << 20))
for torn_at in TORN_AT:
    if not CONTROL:
        # A kill tears a write only if it comes amid one. This limit stops the write that crosses it.
        resource.prlimit(relays[0].pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(relays[0].pid, resource.RLIMIT_FSIZE, (torn_at, torn_at))
    sync = spawn(links.K, "--home", f"{D}/ann", "sync", "--at-most", "30s")
    while os.path.getsize(log) < torn_at and sync.poll() is None:
        time.sleep(0.01)
    relays[0].terminate() if CONTROL else relays[0].kill()
    relays[0].wait(), sync.kill(), sync.wait()
    need(CONTROL or os.path.getsize(log) == torn_at, f"a record is torn at {torn_at}")
    need(relay_up(0), "the relay runs on")
need(wake("ann") == [0], "the relay has the film")
need(not any(wake(*GUARDIANS[:3], "ann", "tablet")), "all sync")
need(state("tablet", "film") == "acknowledged", "all is acknowledged")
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
