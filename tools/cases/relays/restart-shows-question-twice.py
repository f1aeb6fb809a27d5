#!/usr/bin/env python3
"""A question is shown once, though both separate relays have been restarted cleanly since the asker's phone last woke."""

import sys
import time

from links import CONTROL, found, k, need, phones, relay_down, relay_up, wake
from pushing import pushes, register, start_pushing_relays

start_pushing_relays(2, "phone_gap_s = 2")
GUARDIANS = ["bob", "cy", "di", "ed", "flo"]
phones("ann", *GUARDIANS), found("ann", GUARDIANS), register("bob"), wake("cy")
for index in [] if CONTROL else [0, 1]:
    relay_down(index), need(relay_up(index), "the restart")
phones("new")
asked = k("new", "recover", k("cy", "link", "ann")["link"])
k("cy", "requests", asked["request"]), need(wake("cy") == [0], "the wake")
until = time.monotonic() + 20
while len(pushes("bob", "question")) < 2 and time.monotonic() < until:
    time.sleep(0.2)
count = len(pushes("bob", "question"))
need(count, "the question is shown")
print(f"Bob is shown the question {count} times.")
sys.exit(int(count > 1))
