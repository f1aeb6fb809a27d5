#!/usr/bin/env python3
"""However many phones upload at once, a lone relay stays within the memory that docs/relays.md gives it."""

import sys

import links
import slowdisk
from crowd import Crowd, memory_mib
from links import CONTROL, D, need

OWNERS, CACHE_MIB = 300 if CONTROL else 3000, 4
# Unhandled frames with their decoded copies, and 64 KiB a connection, where 40 are documented. Little is sent to phones.
BOUND_MIB = CACHE_MIB + 2 * 64 + (OWNERS * 64 >> 10)
SETTINGS = f"cache_bytes = {CACHE_MIB << 20}\ndisk_threads_max = 16\n"

name = "r0"
links.start_relays(1, SETTINGS, proxied=False), links.relay_down(0)
need(links.relay_up(0, *slowdisk.prefix(name)), "the relay starts")
relay = links.relays[0]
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
