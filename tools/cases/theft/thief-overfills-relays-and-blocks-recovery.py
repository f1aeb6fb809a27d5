#!/usr/bin/env python3
# A thief alone cannot block a recovery by giving the relays one fill and the guardians another.
from filling import *

G = [f"g{i}" for i in range(5)]
start_relays(settings=LIMITS, proxied=False)
set_up(G)
if not CONTROL:
    fill_relays()
relay_down(0), relay_down(1)
fill_guardians(G, differently=False)
relay_up(0), relay_up(1)
sys.exit(int(not recovers(G)))
