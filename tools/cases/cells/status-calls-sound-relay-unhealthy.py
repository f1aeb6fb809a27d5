#!/usr/bin/env python3
"""`service status` finds no fault with sound relays that serve no metrics."""

import sys
import time

from cell import becomes, becomes_whole, init, start, summary
from links import CONTROL, need

start(*init(settings='metrics = "127.0.0.1:0"' if CONTROL else ""))
need(becomes_whole(), summary())
time.sleep(11)
is_healthy = becomes(lambda: "not healthy" not in summary(), 5)
print(summary())
sys.exit(0 if is_healthy else 1)
