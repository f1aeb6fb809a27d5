#!/usr/bin/env python3
"""One frame of 200 KB in which a member asks for her own small journal again and again must not take a relay past its bounds of memory."""

import sys
import time

import links
from links import CONTROL, need, peak_mib
from member import QUESTION, G, found_with_notes
from stranger import Link

# The cache, 64 MiB of large frames and 192 for sockets make under 400.
MOST_MIB = 600
links.start_relays(
    1, f"cache_bytes = {64 << 20}\nlimits.window_bytes = {64 << 20}\n", proxied=False
)
relay = links.relays[0]
links.phones("ann", *G)
secret, journal = found_with_notes("ann")
link = Link(links.contacts[0], secret)
link.send(journal + QUESTION)
need(any(len(link.next_frame()) > 50_000 for _ in range(3)), "the relay answers this client")

# As the control, each question has a frame of its own.
link, before = Link(links.contacts[0], secret), peak_mib(relay)
try:
    link.write(
        link.frame(journal + QUESTION) * 8190 if CONTROL else link.frame(journal + QUESTION * 8190)
    )
except OSError:
    pass
deadline = time.monotonic() + 8
while time.monotonic() < deadline and relay.poll() is None:
    time.sleep(0.1)
peak = peak_mib(relay) if relay.poll() is None else MOST_MIB
print(f"The journal has 240 KB. The relay has gone from {before} to {peak} MiB.")
sys.exit(int(peak >= MOST_MIB))
