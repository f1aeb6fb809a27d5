#!/usr/bin/env python3
"""Values of over 64 KiB leave the store of a twin that has lagged for a moment, as they leave the others'."""

import os
import sys

from cell import (
    becomes,
    becomes_whole,
    dial_only,
    found_family,
    freeze,
    init,
    kill,
    save,
    start,
    status,
    thaw,
)
from links import CONTROL, D, need

os.mkdir(f"{D}/bucket")
start(*init(settings='bucket.folder = "../bucket"'))
need(becomes_whole(), "the cell is whole")
found_family()
dial_only("ann", "a0")


def held():
    return {name: it["held_bytes"] for name, it in status().items()}


need(save("ann", "first", os.urandom(400_000)), "the photo is confirmed")
need(becomes(lambda: max(held().values()) < 100_000), "all three use the bucket")
if not CONTROL:
    freeze("c0")
# A photo goes straight to the bucket, and its preview goes through the store.
for number in range(5):
    need(save("ann", f"photo{number}", os.urandom(400_000)), "the photo is confirmed")
    need(save("ann", f"preview{number}", os.urandom(100_000)), "the preview is confirmed")
thaw("c0")
need(becomes_whole(), "the cell is whole again")
need(becomes(lambda: held()["a0"] < 80_000), "a0 has hauled them")
if not becomes(lambda: held()["c0"] < held()["a0"] + 150_000, 20):
    kill("c0"), start("c0")
    if not becomes(lambda: held()["c0"] < held()["a0"] + 150_000, 20):
        sys.exit(f"c0 keeps large values in its store, also after a restart: {held()}")
