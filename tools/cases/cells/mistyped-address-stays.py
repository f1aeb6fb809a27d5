#!/usr/bin/env python3
"""After `init` has failed on a mistyped address, another with the right one mends the service."""

import sys

from cell import addresses, becomes_whole, describe, init, service, start, summary
from links import CONTROL, need
from ports import free_port

names = init()
start(*names)
need(becomes_whole(), summary())
if not CONTROL:
    right, addresses["c0"] = addresses["c0"], f"127.0.0.1:{free_port()}"
    describe(names)
    need(service("init").returncode != 0, "nothing listens there")
    addresses["c0"] = right
describe(names)
sys.exit(0 if service("init").returncode == 0 and becomes_whole() else summary())
