#!/usr/bin/env python3
"""A few bits have flipped on one relay of a whole cell. Replacing another must fail no wake, since the third has everything."""

import machines  # noqa: F401

import glob
import os
import sys

from cell import GUARDIANS, becomes, becomes_whole, change, init, log, running, save, start, summary
from links import CONTROL, D, each, found, need, phones, run, wake


def await_reading():
    """Until b0 has read three times all that it holds, and has logged nothing meanwhile."""
    held_bytes = sum(map(os.path.getsize, glob.glob(f"{D}/b0/data/mailboxes/log-*")))
    read_bytes_at: dict[str, int] = {}

    def has_read():
        with open(f"/proc/{running['b0'].pid}/io") as file:
            read_bytes = int(file.readline().split()[1])
        return read_bytes - read_bytes_at.setdefault(log("b0"), read_bytes) > 3 * held_bytes

    becomes(has_read, 30)


start(*init())
need(becomes_whole(), summary())
owners = [f"owner{it}" for it in range(10)]
phones(*owners, *GUARDIANS)
for owner in owners:
    found(owner, list(GUARDIANS), rounds=1)
for turn in range(12):
    need(
        all(each(lambda it, turn=turn: save(it, f"note{turn}", os.urandom(30_000)), owners)),
        "the saves are confirmed",
    )
need(becomes_whole(), summary())

await_reading()  # Damage to what has only just been written is often noticed.
logs = sorted(glob.glob(f"{D}/b0/data/mailboxes/log-*"))
need(len(logs) > 2, logs)
with open(logs[1], "r+b") as file:
    for at in () if CONTROL else range(20_000, 1_000_000, 40_000):
        byte = os.pread(file.fileno(), 1, at)
        os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)
await_reading()
need(becomes_whole(60), summary())

change(["a0", "b0", "c0x"])
need(becomes_whole(60), summary())
failing = lambda: [it for it in owners if wake(it) != [0]]
if not becomes(lambda: not failing(), 20):
    print(run(failing()[0], "sync").stderr.decode(), summary())
    sys.exit(
        f"{len(failing())} of {len(owners)} journals fail their wakes, though a0 has always had everything"
    )
