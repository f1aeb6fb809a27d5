#!/usr/bin/env python3
"""One bit rots on one relay of a cell with a bucket. Its twins and the bucket are sound, so a device must get the confirmed photo."""

import glob
import os
import re
import sys
import time

import cell
from cell import becomes, becomes_whole, dial_only, found_family, has, init, save, start, summary
from links import CONTROL, D, need, run

os.mkdir(f"{D}/bucket")
start(*init(settings='bucket.folder = "../bucket"'))
need(becomes_whole(), summary())
found_family()
dial_only("ann", "b0"), dial_only("tablet", "a0")
need(save("ann", "photo", os.urandom(4_300_000)), "the photo is confirmed")


def objects() -> list[str]:
    return [it for it in glob.glob(f"{D}/bucket/*/objects/*/*/*") if os.path.getsize(it) > 50000]


need(becomes(lambda: sum(map(os.path.getsize, objects())) > 4_000_000), "it is in the bucket")
time.sleep(3)

cell.running["a0"].terminate(), cell.running["a0"].wait()
# A body's place is: tag 2, a hash of 32 bytes, the object's name, its offset there, its length.
name = bytes.fromhex(os.path.basename(max(objects(), key=os.path.getsize)))
(path,) = glob.glob(f"{D}/a0/data/mailboxes/log-*")
with open(path, "r+b") as file:
    log = file.read()
    places = [
        it.end()
        for it in re.finditer(re.escape(name), log)
        if log[it.start() - 34 : it.start() - 32] == b"\2 "
    ]
    need(places, "a0 has the photo's places")
    if not CONTROL:
        os.pwrite(file.fileno(), bytes([log[places[-1]] ^ 1]), places[-1])
start("a0")
need(becomes_whole(), summary())
time.sleep(6)  # Its scrub finds the rot.

deadline = time.monotonic() + 90
while time.monotonic() < deadline:
    done = run("tablet", "sync", "--at-most", "10s")
    if has("tablet", "photo"):
        sys.exit(0)
    time.sleep(2)
print(summary(), f"The tablet's sync exits with {done.returncode}. {done.stderr.decode()}")
sys.exit("the tablet never gets the photo")
