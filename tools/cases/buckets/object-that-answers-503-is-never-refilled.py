#!/usr/bin/env python3
"""A recovery must end though one object of the bucket keeps failing, while all other requests work and the guardians hold its bytes."""

import os
import sys
import time

import hurried
import links
from links import CONTROL, D, k, need, run, wake
from s3mock import Bucket

G, bucket, PHOTO = ["g1", "g2", "g3", "g4", "g5"], Bucket(), os.urandom(200_000)
links.start_relays(1, f"[bucket]\n{bucket.settings(D)}", proxied=False)
links.phones("ann", "new", *G), links.found("ann", G)
k("ann", "put", "photo", "--file", "-", data=PHOTO), wake("ann", *G, "ann")
need(links.state("ann", "photo") == "acknowledged", "the photo is acknowledged")
deadline = time.monotonic() + 60
while not bucket.values():
    need(time.monotonic() < deadline, "the photo is in the bucket"), time.sleep(0.2)
time.sleep(3)
# The relay's clock runs fast, so that its quarter of an hour passes sooner. REAL_TIME=1 leaves that out.
SPEED = 1 if os.environ.get("REAL_TIME") else hurried.SPEED
links.relay_down(0), need(links.relay_up(0, *hurried.PREFIX * (SPEED > 1)), "the relay starts")

# The trigger is the status. In the control the same object fails as long, with 500.
[broken] = bucket.values()
failure = (500, "InternalError") if CONTROL else (503, "ServiceUnavailable")
bucket.hook = lambda it: it.command == "GET" and it.key == broken and it.error(*failure)

asked = k("new", "recover", k("g1", "link", "ann")["link"])
for g in G:
    k(g, "requests", asked["request"]), k(g, "approve", asked["code"])
began, is_done = time.monotonic(), False
while not is_done and (minutes := (time.monotonic() - began) * SPEED / 60) < 30:
    links.each(lambda home: run(home, "sync", "--at-most", "2s"), [*G, "new"], 2)
    is_done = k("new", "recover")["state"] == "done"
    time.sleep(2)
print(
    f"After {minutes:.0f} minutes on the relay's clock, the recovery is",
    k("new", "recover")["state"],
)
print("`get photo`:", links.state("new", "photo"))
print("The relay has asked members:", "members are asked" in open(f"{D}/r0/log").read())
sys.exit(int(not is_done))
