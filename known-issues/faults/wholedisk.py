"""A phone's home on an ext4 image, which can be put back block by block. Needs root. Import it before the rigs."""

from thin import sh  # isort: skip

import atexit
import subprocess

from links import D


def give_disk(home):
    atexit.register(subprocess.run, ["umount", "--lazy", "--quiet", f"{D}/disk"])
    sh(f"cd {D} && mkdir disk && truncate -s 64m image && mkfs.ext4 -q image")
    sh(f"cd {D} && mount -o loop image disk && mkdir disk/{home} && ln -s disk/{home} {home}")


def take_snapshot():
    sh(f"cd {D} && umount disk && cp image snapshot && mount -o loop image disk")


def put_back():
    sh(f"cd {D} && umount disk && mount -o loop snapshot disk")
