#!/usr/bin/env python3
"""If a copy from before an acknowledged save is given as final, no wake catches up without it after the import."""

import os
import shutil
import sys

import links
from cell import GUARDIANS, becomes_whole, change, found_family, has, listens, save, service
from links import CONTROL, D, need, wake

links.start_relays(1, proxied=False)
found_family()
links.relay_down(0)
shutil.copytree(f"{D}/r0", f"{D}/copy")
links.relay_up(0)
need(save("ann", "later") and not any(wake(*GUARDIANS, "ann")), "the save is acknowledged")
links.relay_down(0)
source = f"{D}/r0" if CONTROL else f"{D}/copy"

listens["a0"] = links.contacts[0].split("@")[1]
os.mkdir(f"{D}/service")
shutil.copy(f"{D}/r0/relay.key", f"{D}/service/service.key")
change(["a0", "b0", "c0"])
need(becomes_whole(), "the cell is whole")
done = service("import", source, "--copy", "final", "--relay", links.contacts[0])
need(done.returncode == 0, done.stderr)
if wake("tablet") == [0] and not has("tablet", "later"):
    sys.exit("it has caught up without the save")
wake(*GUARDIANS)
sys.exit(0 if wake("tablet") == [0] and has("tablet", "later") else "guardians do not fill it")
