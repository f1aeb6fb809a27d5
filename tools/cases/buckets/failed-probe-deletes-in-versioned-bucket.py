#!/usr/bin/env python3
"""A relay must delete nothing in a bucket that keeps versions, even while that throttles its puts. Needs root and `unshare`."""

import os
import subprocess
import sys
import time

import links
from links import CONTROL, D, K, k, need, wake
from s3mock import Bucket

G, bucket = ["g1", "g2", "g3", "g4", "g5"], Bucket()
DAYS = os.path.join(os.path.dirname(links.__file__), "days.bash")


def becomes(is_true, seconds=40):
    deadline = time.monotonic() + seconds
    while not is_true() and time.monotonic() < deadline:
        time.sleep(0.1)
    return is_true()


def phones_on(day):
    script = f"cd $(mktemp -d -p {D}); source {DAYS}; declare -p DAYS_SO; declare -f on_day"
    text, links.K = subprocess.check_output(["bash", "-c", script], text=True), f"{D}/kinfold-{day}"
    with open(links.K, "w") as file:
        file.write(f'#!/bin/bash\n{text}on_day {day} {K} "$@"\n')
    os.chmod(links.K, 0o700)


links.start_relays(1, f"[bucket]\n{bucket.settings(D)}", proxied=False)
links.phones("ann", *G), links.found("ann", G)
k("ann", "put", "photo", "--file", "-", data=os.urandom(200_000)), wake("ann", *G, "ann")
need(becomes(bucket.values), "the photo is in the bucket"), time.sleep(1)

# Somebody turns versioning on. Each restart only spares the minute for which the relay keeps its verdict.
bucket.versioned = True
links.relay_down(0), need(links.relay_up(0), "the relay starts")
k("ann", "put", "later", "--file", "-", data=os.urandom(200_000)), wake("ann", *G, "ann")
need(
    becomes(lambda: "keeps deleted objects" in open(f"{D}/r0/log").read()),
    "the relay knows of the versions",
)
links.relay_down(0)
if not CONTROL:
    bucket.hook = lambda it: it.command == "PUT" and it.error(503, "SlowDown")
need(links.relay_up(0), "the relay starts")

k("ann", "delete-account"), wake("ann", *G)
code = k("ann", "requests")["requests"][0]["code"]
[k(it, "approve", code) for it in G], wake(*[*G, "ann"] * 3)
for day in (31, 32):
    phones_on(day), wake(*["ann", *G] * 3)
need(all(it["phase"] == "deleted" for it in k("g1", "status")["held"]), "the identity is deleted")
becomes(lambda: bucket.values(bucket.old), 20)
kept = bucket.values(bucket.old)
print(
    f"Objects that wait for their delete: {len(bucket.values())}. Deleted, and so left as versions that no listing shows: {len(kept)}"
)
sys.exit(int(bool(kept)))
