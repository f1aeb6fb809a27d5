#!/usr/bin/env python3
"""While one object of Ann's hangs and the rest of the bucket works, guardians who wake must acknowledge Bob's photo."""

import os
import sys
import time

import links
from links import CONTROL, D, each, k, need, run, state, wake
from s3mock import Bucket

G, bucket, SECONDS = ["g1", "g2", "g3", "g4", "g5"], Bucket(), 90
links.start_relays(1, f"[bucket]\n{bucket.settings(D)}", proxied=False)
links.phones("ann", "bob", *G), links.found("ann", G), links.found("bob", G)


def upload(owner):
    before = set(bucket.values())
    k(owner, "put", "photo", "--file", "-", data=os.urandom(200_000))
    need(wake(owner) == [0], "the photo is uploaded")
    deadline = time.monotonic() + 60
    while not set(bucket.values()) - before:
        need(time.monotonic() < deadline, "the photo is in the bucket"), time.sleep(0.2)
    time.sleep(3)
    return set(bucket.values()) - before


anns, bobs = upload("ann"), upload("bob")
reads = {"ann": 0, "bob": 0}


def fail_anns(request):
    if request.command == "GET" and request.key in anns | bobs:
        reads["ann" if request.key in anns else "bob"] += 1
    if request.command != "GET" or request.key not in anns:
        return False
    if CONTROL:  # It fails just as long, but at once.
        return request.error(500, "InternalError")
    time.sleep(60)  # The trigger
    request.close_connection = True
    return True


bucket.hook, began, wakes = fail_anns, time.monotonic(), 0
while state("bob", "photo") == "pending" and time.monotonic() < began + SECONDS:
    each(lambda g: run(g, "sync", "--at-most", "30s"), G), wake("bob")  # Ann sleeps.
    wakes += 1
    time.sleep(3)
print(
    f"After {time.monotonic() - began:.0f} s and {wakes} wakes of each guardian, "
    f"Bob's photo is {state('bob', 'photo')}. Gets of the two objects: {reads}"
)
sys.exit(int(state("bob", "photo") != "acknowledged"))
