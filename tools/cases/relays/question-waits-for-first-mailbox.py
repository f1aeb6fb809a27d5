#!/usr/bin/env python3
"""A question is shown promptly, though the journal's first mailbox is down or has been wiped."""

import glob
import os
import shutil
import sys
import time

from links import CONTROL, D, found, k, need, phones, relay_down, relay_up, run, wake
from pushing import pushes, register, start_pushing_relays

start_pushing_relays(2, "phone_gap_s = 2")
# Either relay may rank first, so each fails once for each journal. A second question is within the bounds.
owners = {"down": "ann", "wiped": "zoe"}
phones("bob", "cy", "di", "ed", "flo")


def fail(relay: int, fault: str) -> None:
    relay_down(relay)
    if fault == "wiped":
        for folder in glob.glob(f"{D}/r{relay}/**/mailboxes", recursive=True):
            shutil.rmtree(folder)
        need(not os.path.exists(f"{D}/r{relay}/mailboxes"), "the wipe")
        need(relay_up(relay), "the restart")


def is_shown(count: int) -> bool:
    until = time.monotonic() + 40
    while len(pushes("bob", "question")) <= count and time.monotonic() < until:
        time.sleep(0.2)
    return len(pushes("bob", "question")) > count


for fault, owner in owners.items():
    phones(owner), found(owner, ["bob", "cy", "di", "ed", "flo"])
    for relay in range(2):
        register("bob"), wake("bob"), wake("cy")
        new, count = f"new-{owner}-{relay}", len(pushes("bob", "question"))
        phones(new)
        asked = k(new, "recover", k("cy", "link", owner)["link"])
        if not CONTROL:
            fail(relay, fault)
        k("cy", "requests", asked["request"]), run("cy", "sync", "--at-most", "10s")
        if not is_shown(count):
            sys.exit(f"no question is shown while relay {relay} is {fault}")
        if not CONTROL and fault == "down":
            need(relay_up(relay), "the restart")
        wake("cy")
