#!/usr/bin/env python3
"""A journal that an open service held when it began to require passes never needs one, also after a move."""

import shutil
import sys

from cell import (
    GUARDIANS,
    ban,
    becomes,
    change,
    describe,
    found_family,
    init,
    running,
    start,
    status,
)
from links import CONTROL, D, need, run, wake
from operating import must, operator_key, whole

names = init()
start(*names), whole()
found_family()

# The service begins to require passes. The journal's phones sleep from here on.
settings = f'operator = "{operator_key()}"'
describe(names, settings), must("init")
for name in names:
    shutil.copy(f"{D}/service/{name}/relay.toml", f"{D}/{name}/relay.toml")
    running[name].terminate(), running[name].wait(), start(name), whole()
change(names + ["a1", "b1", "c1"], settings=settings), whole()
if not CONTROL:
    must("balance", "--empty", "0"), whole()

# Its mailbox goes, and members must fill it again.
need(ban("a0", "ann"), "the ban")
need(becomes(lambda: all(it["held_bytes"] < 2000 for it in status().values())), "it is dropped")
need(ban("a0", "ann", "--lift"), "the lift")
wake("ann", *GUARDIANS)
done = run("ann", "sync", "--at-most", "10s")
print(f"The owner's sync exits with {done.returncode}. {done.stderr.decode()}")
sys.exit(0 if done.returncode == 0 else 1)
