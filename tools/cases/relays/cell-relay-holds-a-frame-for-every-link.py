#!/usr/bin/env python3
"""However many phones upload at once, a relay of a cell stays within the memory that docs/relays.md gives it."""

import sys

import links
import slowdisk
from cell import becomes_whole, init, log, running, try_start
from crowd import Crowd, memory_mib
from links import CONTROL, D, need

OWNERS, CACHE_MIB = 600 if CONTROL else 6000, 4
# Unhandled frames, those that no cell has taken, and the most for an idle connection. Little is sent to phones.
BOUND_MIB = CACHE_MIB + 64 + 256 + (OWNERS * 40 >> 10)
SETTINGS = f"cache_bytes = {CACHE_MIB << 20}\ndisk_threads_max = 16\n"

for name in reversed(init(settings=SETTINGS)):
    need(try_start(name, *slowdisk.prefix(name)), log(name))
need(becomes_whole(), "the cell is whole")
relay = running[name]
crowd = Crowd(links.contacts[0].split("+")[0], OWNERS)
crowd.do("put", "one", 60_000), crowd.do("put", "two", 60_000)
before = memory_mib(relay)
slowdisk.evict(f"{D}/{name}/data"), slowdisk.set_ms(name, "read", 80)
caught_up = crowd.do("wake", "owners", 20)
need(relay.poll() is None, "the relay runs")
grown = memory_mib(relay, "VmHWM") - before
print(
    f"{caught_up} of {OWNERS} phones caught up. The relay grew by {grown} MiB, and may by {BOUND_MIB}."
)
sys.exit(int(grown > BOUND_MIB))
