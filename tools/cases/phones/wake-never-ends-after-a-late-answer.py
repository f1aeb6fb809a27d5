#!/usr/bin/env python3
"""A phone that has once had a late answer from a service still ends each later wake as soon as it has caught up."""

import re
import sys
import time

from cell import becomes, becomes_whole, found_family, init, listens, start, status
from links import CONTROL, D, K, k, need, path, run, spawn

AT_MOST_S = 12

names = init()
start(*names)
need(becomes_whole(), "the cell is whole")
found_family()
fronts = [
    f"127.0.0.1:{path.front(int(listens[it].split(':')[1]), i)}" for i, it in enumerate(names)
]
with open(f"{D}/ann/phone.toml") as file:
    settings = re.sub(r"@[0-9.:+]*", "@" + "+".join(fronts), file.read())
with open(f"{D}/ann/phone.toml", "w") as file:
    file.write(settings)
serve = spawn(K, "--home", f"{D}/ann", "serve")
need(becomes(lambda: any(it["phones"] for it in status().values())), "the phone is online")


def cpu_s():
    with open(f"/proc/{serve.pid}/stat") as file:
        return sum(map(int, file.read().rsplit(")", 1)[1].split()[11:13])) / 100


def wake():
    began, cpu = time.monotonic(), cpu_s()
    done = run("ann", "sync", "--at-most", f"{AT_MOST_S}s")
    took = time.monotonic() - began
    print(f"sync exits with {done.returncode} after {took:.1f} s, and {cpu_s() - cpu:.2f} s of CPU")
    return took


need(wake() < AT_MOST_S / 2, "a wake is quick at first")
for turn in range(3):
    # For one save, the phone's round trip takes 1.4 s. Nothing is lost, and no connection ends.
    path.delay = 0.2 if CONTROL else 0.7
    k("ann", "put", f"note{turn}", "x")
    time.sleep(5)
    path.delay = None
    time.sleep(2)
    if all(wake() > AT_MOST_S - 1 for _ in range(2)):
        sys.exit("long after the late answer, each wake still lasts until its time is up")
