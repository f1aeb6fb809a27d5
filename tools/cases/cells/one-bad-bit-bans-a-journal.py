#!/usr/bin/env python3
"""One flipped bit in one relay's copy of the bans neither bans a journal nor drops its mailbox."""

import glob
import sys

from cell import GUARDIANS, ban, becomes, found_family, has, init, journal_of, running, save, start
from links import CONTROL, D, need, run, wake
from operating import whole

start(*init()), whole(), found_family()
need(ban("a0", "ann") and ban("a0", "ann", "--lift"), "a ban, and its lift")
wake("ann", *GUARDIANS, "ann", *GUARDIANS)
need(save("ann", "note"), "the note is confirmed")
need(becomes(lambda: glob.glob(f"{D}/c0/*.cell")), "the copy")
path = glob.glob(f"{D}/c0/*.cell")[0]
is_lifted = lambda: int(open(path).read().split()[1]) % 2 == 0
need(becomes(is_lifted) and journal_of("ann") in open(path).read(), "the copy has the lift")

running["c0"].terminate(), running["c0"].wait()
if not CONTROL:
    text = bytearray(open(path, "rb").read())
    text[len(b" ".join(text.split()[:2])) - 1] ^= 1
    open(path, "wb").write(text)
start("c0"), whole()

done = run("tablet", "sync", "--at-most", "10s")
print(f"The tablet's sync exits with {done.returncode}. {done.stderr.decode()}")
sys.exit(0 if done.returncode == 0 and has("tablet", "note") else 1)
