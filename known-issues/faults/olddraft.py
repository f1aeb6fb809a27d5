"""A family whose owner's phone has a whole-disk snapshot from before she founded her identity."""

from thin import sh  # isort: skip

import atexit
import os
import subprocess

from cell import GUARDIANS
from links import D, add_device, k, need, phones, wake


def found_with_snapshot():
    os.mkdir(f"{D}/disk")
    atexit.register(subprocess.run, ["umount", "--lazy", "--quiet", f"{D}/disk"])
    sh(
        f"cd {D} && truncate -s 64m image && mkfs.ext4 -q image && mount -o loop image disk && mkdir disk/ann && ln -s disk/ann ann"
    )
    phones("ann", "tablet", *GUARDIANS), k("ann", "create")
    sh(f"cd {D} && umount disk && cp image snapshot && mount -o loop image disk")
    invitation = k("ann", "invite", "guardian")["invitation"]
    for guardian in GUARDIANS:
        k("ann", "admit", k(guardian, "accept", invitation)["acceptance"])
    k("ann", "found"), wake("ann", *GUARDIANS, "ann"), add_device("ann", "tablet")
    for _ in range(4):
        wake("ann", *GUARDIANS, "tablet")
    need(wake("ann", "tablet") == [0, 0], "the devices sync")


def put_back():
    sh(f"cd {D} && umount disk && mount -o loop snapshot disk")
