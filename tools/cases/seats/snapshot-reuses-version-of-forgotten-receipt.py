#!/usr/bin/env python3
"""A guardian's snapshot gives up its seat when it meets its forgotten receipt, though it has used that version again."""

from wholedisk import give_disk, put_back, take_snapshot  # isort: skip

import sys

import links
from hot import CONTROL, G, family, k, need, put, rounds, values, wake

give_disk("g3"), family("ann")
put("ann", "film", "old"), rounds("ann"), take_snapshot()
if not CONTROL:
    links.relay_down(0)
put("ann", "film", "new", 2_000_000), rounds("ann", guardians=G[:3], count=2)
need(
    values("ann", "film", states=True) == [("new", "acknowledged")], "three guardians have the film"
)
put_back()

# Its yes to a recovery is its first statement, and the only relay in reach lacks the receipt.
if not CONTROL:
    links.relay_up(0), links.relay_down(1)
links.phones("new")
asked = k("new", "recover", k("g4", "link", "ann")["link"])
k("g3", "requests", asked["request"]), k("g3", "approve", asked["code"]), wake("g3")
if not CONTROL:
    need(k("g3", "status")["held"][0]["phase"] == "active", "g3 has noticed nothing")
    links.relay_up(1)
wake("g3", "g3")
if (phase := k("g3", "status")["held"][0]["phase"]) != "seat_lost":
    sys.exit(f"g3 has met its forgotten receipt, and is {phase}")
