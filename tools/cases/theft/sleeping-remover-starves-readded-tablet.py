#!/usr/bin/env python3
# A tablet that is added again gets its data. While a sleeping device still asks for its removal, the addition is refused, and names that device, until that wakes or is removed.
from hot import *

family("ann", "desk", "tablet")
put("ann", "will", "precious"), rounds("ann", "desk", "tablet", count=1)


def add_tablet():
    said = k("tablet", "accept", k("ann", "invite", "device")["invitation"])
    added = run("ann", "devices", "add", said["acceptance"], "--code", said["code"])
    print("add:", added.returncode, added.stdout, added.stderr)
    return added


def comes_back(is_desk_lost):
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
    added = add_tablet()
    is_refused = added.returncode != 0
    if is_refused and (CONTROL or "desk still asks" not in f"{added.stdout}{added.stderr}"):
        return False
    if is_desk_lost:
        k("ann", "devices", "remove", "desk"), rounds("ann")
        need("desk" not in devices("ann"), "the desktop's removal")
    elif is_refused:
        rounds("desk", "ann", count=4)
    if is_refused and add_tablet().returncode != 0:
        return False
    rounds("ann", "tablet")
    key = "last" if is_desk_lost else "later"
    put("ann", key, "text"), rounds("ann", "tablet", count=4)
    has_data = all(run("tablet", "get", it).returncode == 0 for it in ("will", key))
    if not is_desk_lost:
        rounds("desk", "ann", "tablet", count=4)
    print("the desktop is lost:", is_desk_lost, "has its data:", has_data, devices("ann"))
    seated = ["ann", "tablet"] if is_desk_lost else ["ann", "desk", "tablet"]
    return has_data and devices("ann") == seated


verdict(comes_back(is_desk_lost=False) and comes_back(is_desk_lost=True))
