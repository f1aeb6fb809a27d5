#!/usr/bin/env python3
# Discarding a removed device's two batches that each shift a list of 256 small values takes seconds at most (P97).
import time

from hot import *

N = int(os.environ.get("N", 256))
short = lambda *homes: each(lambda home: run(home, "sync", "--at-most", "1s"), homes)


def shifted(home, by):
    k(home, "apply", *[w for i in range(N) for w in ("--put", f"k{i:03}", f"v{(i + by) % N:03}")])


family("ann", "tablet")
shifted("ann", 0), rounds("ann", "tablet", count=1)
shifted("tablet", 1)
if not CONTROL:
    shifted("tablet", 2)
k("ann", "devices", "remove", "tablet"), wake("ann")
links.relay_down(1)
for _ in range(10):
    if devices("ann") == ["ann"]:
        break
    short(*G), short("ann")
links.relay_up(1), links.relay_down(0), short("tablet"), short("ann"), links.relay_up(0)
rounds("ann", count=1)
need(len(k("ann", "orphans")["orphans"]) == N, "the orphans")
began, child = time.time(), links.spawn(K, "--home", f"{D}/ann", "orphans", "--discard")
try:
    code = child.wait(40)
except subprocess.TimeoutExpired:
    code = "still running"
print(f"exit: {code} after {time.time() - began:.1f} s")
verdict(code == 0)
