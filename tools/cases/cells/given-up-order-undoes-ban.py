#!/usr/bin/env python3
"""A ban that the cell has confirmed holds, though one relay has taken an earlier order to lift it."""

import sys

from cell import (
    addresses,
    ban,
    becomes,
    becomes_whole,
    found_family,
    init,
    journal_of,
    kill,
    own_settings,
    start,
)
from links import CONTROL, D, K, need, path, spawn, wake
from ports import free_port


def copy_of_bans():
    with open(f"{D}/a0/service.key.banned.cell") as file:
        return file.read()


twins = ("b0", "c0")
for name in twins:
    port = free_port()
    addresses[name] = f"127.0.0.1:{path.front(port, name)}"
    own_settings[name] = f', cells.listen = "127.0.0.1:{port}"'
start(*init())
need(becomes_whole(), "the cell is whole")
found_family()
need(ban("a0", "ann"), "the journal is banned")
journal, before = journal_of("ann"), copy_of_bans()
path.left.update(dict.fromkeys(twins, -1))
if not CONTROL:
    lift = spawn(K, "ban", journal, "--lift", "--config", f"{D}/a0/relay.toml")
    need(becomes(lambda: copy_of_bans() != before), "one relay takes the order")
    lift.kill()
kill("a0")
path.left.clear()
need(ban("b0", "ann"), "the operator thinks better of it")
start("a0")
need(becomes_whole(), "the cell is whole again")
sys.exit(0 if wake("ann") == [4] else "the earlier order has lifted the ban")
