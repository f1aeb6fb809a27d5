#!/usr/bin/env python3
"""A relay that is restarted must go on using a bucket whose every answer begins within the 3 s of docs/bucket.md."""

import os
import sys
import time

import links
from links import CONTROL, D, k, need, wake
from s3mock import Bucket

G, bucket = ["g1", "g2", "g3", "g4", "g5"], Bucket()
links.start_relays(1, f"[bucket]\n{bucket.settings(D)}", proxied=False)
links.phones("ann", *G), links.found("ann", G)
k("ann", "put", "photo", "--file", "-", data=os.urandom(200_000)), wake("ann")
deadline = time.monotonic() + 60
while not bucket.values():
    need(time.monotonic() < deadline, "the photo is in the bucket"), time.sleep(0.2)
time.sleep(2)

bucket.hook = lambda _: time.sleep(1.7)
need(wake("g1") == [0], "a guardian gets the photo from the slow bucket")
if not CONTROL:
    links.relay_down(0), need(links.relay_up(0), "the relay starts")
deadline, tries = time.monotonic() + 60, 0
while (
    done := links.run("g2", "sync", "--at-most", "10s")
).returncode and time.monotonic() < deadline:
    tries += 1
    time.sleep(1)
print(
    f"After {tries} more tries, another guardian's `sync` exits with {done.returncode}:",
    done.stderr.decode()[:200],
)
print(*[it[28:] for it in open(f"{D}/r0/log") if "bucket" in it][-1:])
sys.exit(int(done.returncode != 0))
