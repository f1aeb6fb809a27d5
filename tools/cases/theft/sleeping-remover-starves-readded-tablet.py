#!/usr/bin/env python3
# A tablet that is added again gets its data. While a sleeping device still asks for its removal, the addition is refused, and names that device.
from hot import *

family("ann", "desk", "tablet")
put("ann", "will", "precious"), rounds("ann", "desk", "tablet", count=1)
# The tablet is mislaid. Ann removes it on her phone; then on the desktop, which syncs once and is shut.
k("ann", "devices", "remove", "tablet"), need(wake("ann") == [0], "the phone's request")
wake(*G[:3])
if not CONTROL:
    k("desk", "devices", "remove", "tablet")
need(wake("desk") == [0], "the desktop's request")
rounds("ann")
need(devices("ann") == ["ann", "desk"], "the removal")
wake("tablet")
# It turns up again.
said = k("tablet", "accept", k("ann", "invite", "device")["invitation"])
added = run("ann", "devices", "add", said["acceptance"], "--code", said["code"])
print("add:", added.returncode, added.stdout, added.stderr)
if added.returncode != 0:
    if CONTROL or "desk still asks" not in f"{added.stdout}{added.stderr}":
        verdict(False)
    rounds("desk", "ann", count=4)
    links.add_device("ann", "tablet")
rounds("ann", "tablet")
need(devices("ann") == ["ann", "desk", "tablet"], "the addition")
put("ann", "later", "text"), rounds("ann", "tablet", count=4)
has_data = run("tablet", "get", "later").returncode == 0
rounds("desk", "ann", "tablet", count=4)
print("has its data:", has_data, "devices after the desktop's wake:", devices("ann"))
verdict(has_data and "tablet" in devices("ann"))
