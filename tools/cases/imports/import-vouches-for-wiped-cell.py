#!/usr/bin/env python3
"""If a cell loses its disks while an import is awaited, no wake catches up without the saves that it had taken."""

import os
import shutil
import sys

import links
from cell import GUARDIANS, change, found_family, has, kill, listens, service, start
from links import CONTROL, D, k, need, state, wake
from mixing import NEW, use
from operating import must, whole

NAMES = ["a0", "b0", "c0"]
use(os.environ["KINFOLD_090"])
links.start_relays(1, proxied=False), found_family(), links.relay_down(0)

use(NEW)
listens["a0"] = links.contacts[0].split("@")[1]
os.mkdir(f"{D}/service"), shutil.copy(f"{D}/r0/relay.key", f"{D}/service/service.key")
change(NAMES), whole()

FROM = ("import", f"{D}/r0", "--relay", links.contacts[0])
must(*FROM, "--copy", "earlier")
need(b'"awaited":[]' not in service("status").stdout, "the import is still awaited")

k("ann", "put", "later", "x"), wake("ann", *GUARDIANS, "ann")
need(state("ann", "later") == "acknowledged", "the save is acknowledged through the cell")

kill(*NAMES)
for name in NAMES[:1] if CONTROL else NAMES:
    shutil.rmtree(f"{D}/{name}/data")
start(*NAMES), whole()
done = must(*FROM)
code = wake("tablet")[0]
print(done.stdout.decode(), end="")
print(
    f"The tablet's sync exits with {code}. It has the acknowledged save: {has('tablet', 'later')}"
)
sys.exit(0 if code != 0 or has("tablet", "later") else 1)
