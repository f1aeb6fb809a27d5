#!/usr/bin/env python3
"""If the import of a separate relay whose disk is full is refused, that changes nothing."""

from machines import fill_disk, operate, report, small_disk

import os
import sys

import links
from cell import found_family, init, save, start
from links import CONTROL, D, need
from operating import whole
from ports import free_port

small_disk("r0", "size=48m")
with open(f"{D}/r0/relay.toml", "w") as file:
    file.write(f'listen = "127.0.0.1:{free_port()}"\n')
old = links.relay_up(0)
links.contacts.append(old), found_family()
need(save("ann", "note", os.urandom(100_000)), "the note is confirmed")
links.relay_down(0)
CONTROL or fill_disk("r0")

start(*init(settings=f'old_key_files = ["{D}/r0/relay.key"]')), whole()
code, said = operate("import", f"{D}/r0", "--relay", old)
print(f"`import` exits with {code}: {said}")
if code == 0:
    sys.exit(0)
os.remove(f"{D}/r0/data/other")
is_awaited, starts = bool(report()["awaited"]), bool(links.relay_up(0))
print(f"Every wake of the service now fails: {is_awaited}. The old relay still starts: {starts}")
sys.exit(0 if starts and not is_awaited else 1)
