#!/usr/bin/env python3
# On a full disk `status` works, also on a phone that holds a journal as a friend.
from smallphones import error, fill, small_disk  # isort: skip

import links
from hot import G, enlist, family, rounds, verdict
from links import CONTROL, k, need, run

small_disk("ann")
family("ann")
links.phones("bob"), k("bob", "create"), enlist("bob", G)
said = k("ann", "accept", k("bob", "invite", "friend")["invitation"])
(
    k("bob", "admit", said["acceptance"], "--code", said["code"]),
    k("bob", "found"),
    rounds("bob", "ann"),
)
need([it["role"] for it in k("ann", "status")["held"]] == ["friend"], "Ann is Bob's friend")

# The trigger: Ann's phone hears of one of Bob's commits in a background wake.
if not CONTROL:
    k("bob", "rotate"), rounds("bob", "ann")
    need(k("bob", "operations")["operations"][0]["state"] == "done", "the rotation is done")

# Her disk fills up. Her own saves go on until they have used the room that the store had set aside.
fill("ann")
need(any(run("ann", "put", f"n{i}", "x").returncode for i in range(2000)), "a save fails")
need(any(run("ann", "health", "--check").returncode for _ in range(2000)), "a small write fails")

errors = [error(run("ann", "status")) for _ in range(3)]
print(errors)
verdict(not any(errors))
