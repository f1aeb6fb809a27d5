#!/usr/bin/env python3
# A device can rename a note of its own, however many renames from that name its owner's other device has pending.
from hot import family, put, values, verdict
from links import CONTROL, k, need, run, wake

family("ann", "tablet")
for i in range(60 if CONTROL else 70):
    put("tablet", "draft", f"note{i}"), k("tablet", "rename", "draft", f"notes/{i}")
need(wake("tablet", "ann") == [0, 0], "both devices sync")
put("ann", "draft", "mine")
for _ in range(2):
    done = run("ann", "rename", "draft", "notes/mine")
    print(done.returncode, done.stderr.decode())
    if done.returncode == 0:
        break
    need(wake("tablet", "ann", "tablet", "ann") == [0] * 4, "they do as the error says")
verdict(done.returncode == 0 and values("ann", "notes/mine") == ["mine"])
