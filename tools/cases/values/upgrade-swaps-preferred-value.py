#!/usr/bin/env python3
"""An upgrade from 1f96463d keeps which of a key's acknowledged values `get` shows, and both devices show the same."""

import base64
import os
import sys

import links
from cell import GUARDIANS, found_family
from links import CONTROL, k, need, wake

NEW, OLD = links.K, os.environ["KINFOLD_CELLS"]
links.K = OLD
links.start_relays(proxied=False), found_family()
ALL = ("ann", "tablet", *GUARDIANS)
k("ann", "put", "list", "first"), wake(*ALL * 2)

# The control frees the name by a plain delete.
k("ann", "delete", "list") if CONTROL else k("ann", "rename", "list", "old list")
k("ann", "put", "list", "the phone's new list")
for n in range(6):
    k("tablet", "put", f"other{n}", "x")
k("tablet", "put", "list", "the tablet's edit")
need(not any(wake(*ALL * 3)), "all catch up")


def shown(home):
    got = k(home, "get", "list")
    need((got["values"], got["version"]["state"]) == (2, "acknowledged"), got)
    return base64.b64decode(got["base64"]).decode()


before = shown("ann")
need(before == shown("tablet"), "the devices agree before the upgrade")
links.K = NEW
need(wake("ann") == [0], "ann catches up")
after = shown("ann")
links.K = OLD
need(wake("tablet") == [0], "the tablet catches up")
print(f"Before: {before!r}. Upgraded phone: {after!r}. Tablet: {shown('tablet')!r}")
sys.exit(int(not before == after == shown("tablet")))
