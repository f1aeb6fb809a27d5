#!/usr/bin/env python3
"""A relay whose disk is full meets one rotten bit in one mailbox. It must go on answering for the other journals."""

from machines import fill_disk, small_disk, stop

import glob
import os
import sys
import time

from cell import becomes_whole, dial_only, found_family, init, journal_of, log, save, start, summary
from links import CONTROL, D, need, run, wake

# With a small cache, the mailbox is read from disk as a cold one is.
names = init(settings="cache_bytes = 1000")
[small_disk(name, "size=100m") for name in names]
start(*names)
need(becomes_whole(), summary())
found_family(), found_family("bob", "laptop", ("h1", "h2", "h3", "h4", "h5"))
dial_only("ann", "b0"), dial_only("tablet", "a0"), dial_only("laptop", "a0")
for index in range(8):
    need(save("ann", f"photo{index}", os.urandom(1 << 20)), "a save")
need(wake("tablet", "laptop") == [0, 0], "both catch up")
time.sleep(1), stop("a0"), start("a0")
need(becomes_whole(), summary())
need(save("ann", "last", os.urandom(500)), "a save")
time.sleep(1), fill_disk("a0"), time.sleep(3)

with open(max(glob.glob(f"{D}/a0/data/mailboxes/log-*")), "r+b") as file:
    data = file.read()
    at = data.rindex(bytes.fromhex(journal_of("ann"))) + 200  # In the mailbox's newest record.
    if not CONTROL:
        os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)

codes = []
for _ in range(15):
    run("tablet", "sync", "--at-most", "5s")
    done = run("laptop", "sync", "--at-most", "5s")
    codes.append(done.returncode)
    last = done.stderr.decode() if done.returncode else ""
    time.sleep(2)
reopenings = [line for line in log("a0").splitlines() if "reopening the disk" in line]
print("Bob's wakes:", codes, last, len(reopenings), "reopenings", *reopenings[-1:])
if sum(map(bool, codes)) > 1 or len(reopenings) > 3:
    print(summary())
    sys.exit("one damaged mailbox takes the relay down again and again")
