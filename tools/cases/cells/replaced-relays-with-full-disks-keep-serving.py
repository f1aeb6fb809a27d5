#!/usr/bin/env python3
"""Replaced relays that reach the service stop, even if their disks are full, so no wake catches up through them."""

import os
import subprocess
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvp("unshare", ["unshare", "--mount", "env", "IN_NAMESPACE=1", sys.executable, *sys.argv])

from cell import (
    GUARDIANS,
    becomes,
    change,
    dial_only,
    found_family,
    has,
    init,
    running,
    save,
    start,
)
from links import CONTROL, D, k, need, spawn, state, wake
from operating import whole

OLD = ("a0", "b0")


def fill(folder):
    """As a log that something else keeps writing."""
    script = f"exec >>{folder}/other; while :; do cat /dev/zero; sleep 0.02; done"
    return spawn("sh", "-c", script)


names, folders = init(), [f"{D}/{name}/data" for name in OLD]
try:
    for folder in folders:
        os.mkdir(folder)
        mount = ["mount", "-t", "tmpfs", "-o", "size=24m", "none", folder]
        need(subprocess.run(mount, check=False).returncode == 0, "a small disk")
    start(*names), whole()
    found_family()
    if not CONTROL:
        [fill(folder) for folder in folders]
        need(becomes(lambda: not any(os.statvfs(it).f_bavail for it in folders)), "they are full")
        need(
            becomes(lambda: not save("ann", "probe", os.urandom(50_000))), "the cell takes no saves"
        )

    # The operator replaces both machines. They still run, and reach the third.
    change(["a0x", "b0x", "c0"], "--lost", "0"), whole()
    have_stopped = becomes(lambda: all(running[it].poll() is not None for it in OLD), seconds=10)
    for home in ("ann", *GUARDIANS):
        dial_only(home, "c0")
    k("ann", "put", "note", "later"), wake(*["ann", *GUARDIANS] * 2, "ann")
    need(state("ann", "note") == "acknowledged", "the save is acknowledged")

    dial_only("tablet", "a0")
    code = wake("tablet")[0]
    print(f"The replaced relays have stopped: {have_stopped}.")
    print(f"The tablet's sync exits with {code}. It has the save: {has('tablet', 'note')}")
finally:
    subprocess.run(["umount", "--lazy", *folders], check=False)
sys.exit(0 if code != 0 or has("tablet", "note") else 1)
