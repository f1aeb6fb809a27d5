#!/usr/bin/env python3
# A successor gets every value that its device holds, also one that is parked behind damage (R14, R20).
import re

from hot import *

family("ann", relays=1)
# The trigger: a rename has once vacated the key.
put("ann", "inbox", "old")
k("ann", *(("delete", "inbox") if CONTROL else ("rename", "inbox", "filed")))
rounds("ann")

# The guardians are gone. Ann saves a scan and then a new value, and the scan rots.
tree = f"{D}/ann/data/store-tree"
before = open(tree, "rb").read()
put("ann", "scan", "scan", 64_000)
now = open(tree, "rb").read()
pages = (now[i : i + 4096] for i in range(8192, len(now), 4096))
new = [it[2000:2016] for it in pages if it.count(0) < 60 and it[2000:2016] not in before]
put("ann", "inbox", "new")
with open(tree, "r+b") as file:
    now = file.read()
    for mark in (new[len(new) // 4], new[len(new) * 3 // 4]):
        for hit in re.finditer(re.escape(mark), now):
            file.seek(hit.start()), file.write(bytes([now[hit.start()] ^ 1]))
need(k("ann", "scrub")["damage"], "the damage is found")

k("ann", "succeed", "--partial")
shown, orphans = values("ann", "inbox"), lines("ann", "orphans")
print(f"successor: {shown}; orphans: {orphans}")
verdict(shown == ["new"])
