#!/usr/bin/env python3
"""If a cell refuses every save because its disks are full, `/health` or a metric that an alert reads must say so."""

from machines import saves, small_disk

import os
import sys

from cell import becomes, found_family, init, own_settings, start, summary
from links import CONTROL, D, need
from operating import metric, whole
from ports import free_port

ports = {name: free_port() for name in ("a0", "b0", "c0")}
own_settings.update({name: f', metrics = "127.0.0.1:{port}"' for name, port in ports.items()})
for name in init():
    small_disk(name, "size=64m"), start(name)
whole(), found_family()
# Other files, such as logs, leave 6 MiB of each disk.
for name in () if CONTROL else ports:
    disk = os.statvfs(f"{D}/{name}/data")
    with open(f"{D}/{name}/data/other", "wb") as file:
        file.write(bytes(disk.f_bavail * disk.f_frsize - (6 << 20)))
CONTROL or need(becomes(lambda: summary().count("no room") == 3), summary())
if saves("ann", "note", 5):
    sys.exit(0)


def is_alarming(port):
    """`kinfold_healthy` is `/health`. The others are what KinfoldCellLost and KinfoldCellFilling read."""
    healthy, unserved, held, most = (
        metric(port, f"kinfold_{it}")
        for it in ("healthy", "cells_unserved", "held_bytes", "held_max_bytes")
    )
    return healthy == 0 or unserved > 0 or held / most > 0.7


if not becomes(lambda: any(map(is_alarming, ports.values())), 15):
    saves("ann", "other", 5)
    sys.exit(f"{summary()}Each /health is 200, and no alert would fire.")
