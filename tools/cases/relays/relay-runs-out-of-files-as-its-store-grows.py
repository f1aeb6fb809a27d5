#!/usr/bin/env python3
"""A relay that has fitted itself into its limit on open files goes on serving as its mailboxes grow."""

import os
import sys

import links
from links import CONTROL, D, found, k, need, phones, relay_down, relay_up, run, start_relays

LIMIT = 4096 if CONTROL else 128
GUARDIANS = ["g1", "g2", "g3", "g4", "g5"]

start_relays(1, proxied=False)
relay_down(0)
need(relay_up(0, "prlimit", f"--nofile={LIMIT}:{LIMIT}"), "the relay starts")
phones("ann", *GUARDIANS)
found("ann", GUARDIANS)
for film in range(10):
    k("ann", "put", f"film{film}", "--file", "-", data=os.urandom(22 << 20))
    done = run("ann", "sync", "--at-most", "15s")
    if done.returncode:
        break
files = len(os.listdir(f"{D}/r0/data/mailboxes"))
print(
    f"After {22 * (film + 1)} MiB, the relay's folder has {files} files, and sync exits with {done.returncode}."
)
# It may answer `full`. It must still give out what it holds.
if run("g1", "sync", "--at-most", "20s").returncode == 0:
    sys.exit(0)
with open(f"{D}/r0/log") as file:
    lines = [it for it in file if "Too many open files" in it]
need(lines, "a wake failed for another cause")
print(lines[-1].strip())
links.relays[0].kill(), links.relays[0].wait()
print("It starts again:", bool(relay_up(0, "prlimit", f"--nofile={LIMIT}:{LIMIT}")))
sys.exit("the relay serves nobody")
