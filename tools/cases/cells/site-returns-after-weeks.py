#!/usr/bin/env python3
"""A site that returns after 45 days catches up, and brings no deleted identity back."""

import os
import sys

from cell import (
    GUARDIANS,
    becomes,
    becomes_whole,
    dial_only,
    found_family,
    has,
    init,
    kill,
    log,
    save,
    start,
    status,
    try_start,
)
from later import program_on
from links import k, need, wake

AWAKE = ("ann", "tablet", *GUARDIANS[:4])


def phase(guardian):
    return next((it["phase"] for it in k(guardian, "status")["held"]), "deleted")


names = init()
start(*names)
need(becomes_whole(), "the cell is whole")
found_family()
found_family("bob", "laptop", ("h1", "h2", "h3", "h4", "h5"))
need(save("ann", "photo", os.urandom(2 << 20)), "the photo is confirmed")
wake(*GUARDIANS, *AWAKE)
need(becomes(lambda: status()["c0"]["held_bytes"] > 2 << 20), "the third site has it")
kill("c0")
need(save("bob", "note"), "the note is confirmed")
k("ann", "delete-account"), wake(*AWAKE)
code = k("ann", "requests")["requests"][0]["code"]
for guardian in GUARDIANS[:4]:
    k(guardian, "approve", code)
wake(*AWAKE * 3)
for day in (31, 32):
    program_on(day), wake(*AWAKE * 3)
need(
    phase("g1") == "deleted" and phase("g5") != "deleted",
    "only a sleeping guardian has the identity",
)

kill("a0", "b0")
prefix = program_on(45)
for name in names:
    need(try_start(name, prefix), log(name))
if not becomes_whole():
    sys.exit("the site has not caught up")
kill("a0")
dial_only("g5", "c0"), dial_only("laptop", "c0")
wake("g5", "g5", "laptop")
if not has("laptop", "note") or phase("g5") != "deleted":
    sys.exit("the site serves what it had when it left")
held = [status()[name]["held_bytes"] for name in ("b0", "c0")]
sys.exit(0 if max(held) < 1 << 20 else f"the photo is back: {held}")
