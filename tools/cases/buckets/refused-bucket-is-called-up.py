#!/usr/bin/env python3
"""`kinfold_bucket_up` must stay 0 for as long as the bucket refuses the photo that waits for it."""

import os
import sys
import time
import urllib.request

import links
from hurried import PREFIX, SPEED
from links import CONTROL, D, k, need
from ports import free_port
from s3mock import Bucket

bucket, port, G = Bucket(), free_port(), ["g1", "g2", "g3", "g4", "g5"]
links.start_relays(
    1, f'metrics = "127.0.0.1:{port}"\n[bucket]\n{bucket.settings(D)}', proxied=False
)
links.relay_down(0), need(links.relay_up(0, *PREFIX), "the relay starts")
links.phones("ann", *G), links.found("ann", G)


def metric(name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://127.0.0.1:{port}/metrics").read().decode().splitlines()
    return next(int(it.split()[1]) for it in lines if it.startswith(f"kinfold_{name} "))


def save():
    k("ann", "put", os.urandom(4).hex(), "--file", "-", data=os.urandom(200_000)), links.wake("ann")


# Somebody turns versioning on. A key that may not put does the same.
bucket.versioned = True
save()
now = lambda: time.monotonic() * SPEED
began = now()
while metric("bucket_up"):
    need(now() < began + 60, "the relay notices"), time.sleep(0.1)
ups, saved = [], now()
while now() < began + 420 and len(ups) < 3:
    # As the control, a new photo each minute keeps the relay from backing off.
    if CONTROL and now() > saved + 60:
        saved = now()
        save()
    if metric("bucket_up"):
        ups.append(round(now() - began))
    time.sleep(1 / SPEED)
need(not bucket.values(), "the bucket has taken nothing")
print(
    f"The relay's seconds at which kinfold_bucket_up was 1: {ups}. Failures counted: {metric('bucket_failures_total')}"
)
sys.exit(int(bool(ups)))
