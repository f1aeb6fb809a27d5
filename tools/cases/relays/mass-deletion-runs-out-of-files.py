#!/usr/bin/env python3
"""A relay that has fitted itself into its limit on open files stays within it when many segments die at once."""

import os
import sys
import time

import links
from links import (
    CONTROL,
    D,
    found,
    k,
    need,
    phones,
    relay_down,
    relay_up,
    run,
    spawn,
    start_relays,
    wake,
)

LIMIT = 4096 if CONTROL else 128
GUARDIANS = ["g1", "g2", "g3", "g4", "g5"]
FOLDER = f"{D}/r0/data/mailboxes"
FRIENDS = ["h1", "h2", "h3", "h4", "h5"]

start_relays(1, proxied=False)
relay_down(0)
need(relay_up(0, "prlimit", f"--nofile={LIMIT}:{LIMIT}"), "the relay starts")
phones("ann", "bob", *GUARDIANS, *FRIENDS)
found("ann", GUARDIANS), found("bob", FRIENDS)
for film in range(24):
    k("ann", "put", f"film{film}", "--file", "-", data=os.urandom(10 << 20))
    need(wake("ann") == [0], "the relay takes the films")
# Deleting a file takes 10 ms. With `UNLINK_US=0` the bug shows in about one run of three.
if delay := int(os.environ.get("UNLINK_US", "10000")):
    calls = "unlink,unlinkat"
    words = "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={delay}"
    spawn("strace", "-f", "-o", "/dev/null", *words, "-p", str(links.relays[0].pid))


def is_freed():
    return not first & set(os.listdir(FOLDER))


first = set(sorted(it for it in os.listdir(FOLDER) if it.startswith("log-"))[20:-20])
journal = k("ann", "pass")["journal"]
need(run("operator", "ban", journal, "--config", f"{D}/r0/relay.toml").returncode == 0, "the ban")
# Bob's uploads open new connections and new segments meanwhile.
end = time.monotonic() + 60
while not is_freed():
    need(time.monotonic() < end, "the ban frees the room")
    k("bob", "put", f"photo{time.monotonic()}", "--file", "-", data=os.urandom(2 << 20))
    wake("bob")
with open(f"{D}/r0/log") as file:
    sys.exit("".join([it for it in file if "Too many open files" in it][:4]) or 0)
