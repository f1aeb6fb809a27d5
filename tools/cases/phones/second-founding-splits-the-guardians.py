#!/usr/bin/env python3
# Guardians that hold a second genesis acknowledge nothing, and the others still recover. Needs root.
# With CONTROL=1 the founder's disk is put back to her draft too, but she does not found it again.
import atexit
import os
import subprocess
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvp("unshare", ["unshare", "--mount", "env", "IN_NAMESPACE=1", sys.executable, *sys.argv])

import links
from hot import CONTROL, D, G, enlist, k, need, put, recover, rounds, values, verdict


def shell(command):
    need(subprocess.run(command, shell=True, cwd=D, check=False).returncode == 0, command)


def copy(source, target):
    shell(f"umount ann && cp --sparse=always {source} {target} && mount -o loop disk ann")


def wake_until(is_done, devices, guardians):
    for _ in range(10):
        if is_done():
            return
        rounds(*devices, guardians=guardians, count=1)
    need(is_done(), (devices, guardians))


def identity(guardian):
    return k(guardian, "status")["held"][0].get("identity")


def is_acknowledged(key):
    return [state for _, state in values("tab", key, states=True)] == ["acknowledged"]


shell("truncate -s 200M disk && mkfs.ext4 -q disk && mkdir ann && mount -o loop disk ann")
atexit.register(subprocess.run, ["umount", "--lazy", f"{D}/ann"])
shell("rmdir ann/lost+found && chmod 700 ann")
links.start_relays(2, proxied=False), links.phones("ann", "tab", *G)
k("ann", "create"), enlist("ann", G, ["tab"]), copy("disk", "draft")

links.relay_down(0), k("ann", "found")
wake_until(lambda: k("tab", "status")["own"]["phase"] == "active", ["ann", "tab"], G[:3])
links.relay_up(0), copy("draft", "disk")
if not CONTROL:
    links.relay_down(1), k("ann", "found")
    wake_until(lambda: all(map(identity, G[3:])), ["ann"], G[3:])
    links.relay_up(1)
    need(identity("g1") != identity("g4"), "the guardians hold two identities")

put("tab", "note", "precious")
rounds("tab", guardians=["g1", "g4", "g5"])
if is_acknowledged("note") and identity("g1") != identity("g4"):
    verdict(False)
wake_until(lambda: is_acknowledged("note"), ["tab"], G)
recover("new", "ann", G[:3])
verdict(values("new", "note") == ["precious"])
