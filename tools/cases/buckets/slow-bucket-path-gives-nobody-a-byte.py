#!/usr/bin/env python3
"""Holders who wake together must get a photo in the end, if the path to the bucket is slow but never stands still."""

import json
import os
import sys
import threading
import time

import links
from links import CONTROL, D, each, k, need, run, wake
from s3mock import Bucket, etag

OWNERS = int(os.environ.get("OWNERS", "1"))  # Each brings nine holders, and 1 Mbit/s of path.
RATE, PACKET, PHOTO_BYTES, SECONDS = 125_000 * OWNERS, 4096, 600_000, 150
bucket, holders = Bucket(), []
links.start_relays(1, f"[bucket]\n{bucket.settings(D)}", proxied=False)
for owner in (f"ann{it}" for it in range(OWNERS)):
    own = [f"{owner}-{it}" for it in range(9)]
    links.phones(owner, *own), k(owner, "create")
    for home, role in zip(own, ["guardian"] * 5 + ["friend"] * 4):
        k(owner, "admit", k(home, "accept", k(owner, "invite", role)["invitation"])["acceptance"])
    k(owner, "found"), wake(owner, *own, owner)
    k(owner, "put", "photo", "--file", "-", data=os.urandom(PHOTO_BYTES))
    need(wake(owner) == [0], "the photo is uploaded")
    holders += own
deadline = time.monotonic() + 60
while len(bucket.values()) < OWNERS:
    need(time.monotonic() < deadline, "the photos are in the bucket"), time.sleep(0.2)
time.sleep(3)

path, free_at, carried = threading.Lock(), 0, 0


def send_slowly(request):
    """Every answer begins at once, and their bodies share the path, a packet at a time."""
    global free_at, carried
    if request.command != "GET" or request.key not in bucket.values():
        return False
    body = bucket.objects[request.key]
    first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
    part = body[first : last + 1]
    request.send_response(206), request.send_header("ETag", etag(body))
    request.send_header("Content-Range", f"bytes {first}-{first + len(part) - 1}/{len(body)}")
    request.send_header("Content-Length", len(part)), request.end_headers()
    for at in range(0, len(part), PACKET):
        request.wfile.write(part[at : at + PACKET]), request.wfile.flush()
        with path:
            free_at = until = max(free_at, time.monotonic()) + PACKET / RATE
            carried += PACKET
        time.sleep(max(0, until - time.monotonic()))
    return True


def fetch(home):
    """Whether it has caught up in time, and how many facts it has got."""
    facts = 0
    while (left := began + SECONDS - time.monotonic()) > 1:
        done = run(home, "sync", "--at-most", f"{left:.0f}s")
        facts += json.loads(done.stdout)["facts_stored"]
        if done.returncode == 0:
            return True, facts
        time.sleep(1)
    return False, facts


bucket.hook, began = send_slowly, time.monotonic()
ends = each(fetch, holders, 3 * OWNERS if CONTROL else len(holders))  # The trigger: all at once.
print(
    f"After {time.monotonic() - began:.0f} s, {sum(it[0] for it in ends)} of {len(holders)} have caught up, "
    f"and {sum(it[1] > 0 for it in ends)} have any chunk. They need {len(holders) * PHOTO_BYTES / 1e6:.1f} MB, "
    f"and the path has carried {carried / 1e6:.1f} MB."
)
sys.exit(int(not all(it[0] for it in ends)))
