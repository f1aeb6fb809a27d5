"""Phones with small disks of their own. Needs root and `unshare`. Import it first."""

import atexit
import json
import os
import subprocess
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvp("unshare", ["unshare", "--mount", "env", "IN_NAMESPACE=1", sys.executable, *sys.argv])

from links import D, need


def small_disk(home, mib=32):
    os.mkdir(f"{D}/{home}")
    mount = ["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "none", f"{D}/{home}"]
    need(subprocess.run(mount, check=False).returncode == 0, "a small disk")
    atexit.register(subprocess.run, ["umount", "--lazy", mount[-1]])


def fill(home):
    """Another app takes all of the disk."""
    disk = os.statvfs(f"{D}/{home}")
    with open(f"{D}/{home}/other-app", "ab") as file:
        file.write(bytes(disk.f_bavail * disk.f_frsize))


def error(done):
    """A command's exit code and message, or 0."""
    return done.returncode and (
        done.returncode,
        json.loads(done.stderr.splitlines()[-1])["error"]["message"],
    )
