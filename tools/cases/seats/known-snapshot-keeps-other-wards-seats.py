#!/usr/bin/env python3
"""A guardian that has found its whole disk put back signs for nobody, so no other ward's recovery ends without a note."""

from wholedisk import give_disk, put_back, take_snapshot  # isort: skip

import shutil
import sys

import links
from hot import CONTROL, D, G, enlist, family, k, need, put, rounds, run, values, wake

give_disk("g3"), family("ann")
links.phones("bob"), k("bob", "create"), enlist("bob", G), k("bob", "found")
put("ann", "note", "old"), put("bob", "note", "old"), rounds("ann", "bob"), take_snapshot()
put("ann", "note", "new"), put("bob", "note", "new")
rounds("ann", "bob", guardians=G[:3], count=2)
need(values("bob", "note", states=True) == [("new", "acknowledged")], "three guardians have it")
put_back()
for i in (0, 1):
    links.relay_down(i), shutil.rmtree(f"{D}/r{i}/data"), links.relay_up(i)

# Ann's phone refills her mailboxes, but Bob has lost his.
wake("ann", *["bob"] * CONTROL)
for _ in range(20):
    run("g3", "sync", "--at-most", "3s")
    seats = {it["owner"]: it["phase"] for it in k("g3", "status")["held"]}
    if seats["ann"] == "seat_lost" and (seats["bob"] == "seat_lost" or not CONTROL):
        break
need(seats["ann"] == "seat_lost", "g3 knows that its vault was put back")
if seats["bob"] != "seat_lost":
    sys.exit(f"g3 goes on signing for Bob: {seats}")
