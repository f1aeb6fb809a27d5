#!/usr/bin/env python3
# A thief alone cannot block a recovery by giving a cell one fill, and each of seven guardians another.
from filling import *

G = [f"g{i}" for i in range(7)]
RELAYS = cell.init(settings=LIMITS.replace("[limits]", "[settings.limits]"))
cell.start(*RELAYS)
set_up(G)
fill_relays()
cell.kill(*RELAYS)
fill_guardians(G, differently=not CONTROL)
cell.start(*RELAYS)
sys.exit(int(not recovers(G)))
