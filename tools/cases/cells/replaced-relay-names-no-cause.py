#!/usr/bin/env python3
"""A relay that is replaced while it runs stops, and its last words say why."""

import sys

from cell import becomes, becomes_whole, change, init, log, running, start
from links import need

start(*init())
need(becomes_whole(), "the cell is whole")
change(["a0", "b0", "c0x"])
need(becomes(lambda: running["c0"].poll() is not None), "the replaced relay stops")
sys.exit(0 if "has been replaced" in log("c0").splitlines()[-1] else log("c0").splitlines()[-1])
