#!/usr/bin/env python3
# With two listed relays, a phone must get one question once, and at most two visible pushes for one journal in 8 hours.
from pushing import *

start_pushing_relays(1 if CONTROL else 2, "phone_gap_s = 2")
G = ["bob", "cy", "di", "ed", "flo"]
phones("ann", *G), found("ann", G), register("bob")
counts = []
for new in ("new1", "new2", "new3"):
    phones(new)
    asked = k(new, "recover", k("cy", "link", "ann")["link"])
    k("cy", "requests", asked["request"]), k("cy", "approve", asked["code"]), wake("cy")
    time.sleep(10)
    counts.append(len(pushes("bob", "question")))
print(
    "Bob's visible pushes after 1, 2 and 3 questions about Ann:",
    counts,
    "and at most [1, 2, 2] are allowed",
)
need(counts[0], "no push came")
sys.exit(1 if counts[0] > 1 or counts[2] > 2 else 0)
