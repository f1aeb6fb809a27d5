#!/usr/bin/env python3
"""Amid an upgrade, a relay of the first release with cells still forwards its phones to upgraded relays."""

import os
import sys

import cell
import links
from cell import GUARDIANS, deploy, describe, listens, log, start, summary
from links import D, k, need, phones, run
from mixing import NEW, stop, use
from operating import whole

# The cell is upgraded while it is empty, so that nothing stored matters. `f` only forwards, and comes last.
CELL, FORWARDER = ["a0", "b0", "c0"], "c0f"
use(os.environ["KINFOLD_CELLS"])
os.mkdir(f"{D}/service"), describe([*CELL, FORWARDER])
with open(f"{D}/service/service.toml", "r+") as file:
    text = file.read().replace(
        f'"{FORWARDER}", site = "c", cell = 0,', f'"{FORWARDER}", site = "c",'
    )
    file.seek(0), file.truncate(), file.write(text)
key = k("operator", "service", "init", "--config", f"{D}/service/service.toml")["key"]
for name in [*CELL, FORWARDER]:
    deploy(name), start(name)
whole()
use(NEW)
for name in CELL:
    stop(name), start(name), whole()

links.contacts[:] = [f"{key}@{listens['a0']}"]
phones("ann", *GUARDIANS), links.found("ann", list(GUARDIANS))
need(cell.save("ann", "first"), "a save goes through an upgraded relay")
cell.dial_only("ann", FORWARDER)
k("ann", "put", "second", "x")
done = run("ann", "sync", "--at-most", "15s")
print(
    f"Through the forwarder, sync exits with {done.returncode}. {done.stderr.decode()}{summary()}"
)
print(*[it for it in log(FORWARDER).splitlines() if "malformed" in it][:1])
sys.exit(1 if done.returncode else 0)
