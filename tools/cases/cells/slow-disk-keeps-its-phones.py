#!/usr/bin/env python3
"""While two sites are sound, a wake succeeds even if the third site's disk takes 3 s for a sync."""

import sys
import time

from cell import GUARDIANS, found_family, init
from links import CONTROL
from slowsync import first_failed_wake, keep_saving, slow_down, start_with

start_with("a0", init())
found_family()
others = ("h1", "h2", "h3", "h4", "h5")
found_family("bob", "laptop", others)
keep_saving("bob", "b0")
if not CONTROL:
    slow_down()
    # Longer than any of the relay's own time limits.
    time.sleep(15)

# Each phone has all three addresses, and picks one at random.
sys.exit(first_failed_wake(("ann", "tablet", *GUARDIANS)))
