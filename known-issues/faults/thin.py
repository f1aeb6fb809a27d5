"""A real ext4 disk on thin storage. While its pool is full, a sync of new blocks fails, as on any disk with a passing write error.
Needs root, unshare, a loop device, mkfs.ext4 and fstrim. Import it before the rigs."""

import atexit
import os
import subprocess
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvp("unshare", ["unshare", "--mount", "env", "IN_NAMESPACE=1", sys.executable, *sys.argv])

from links import D, need


def sh(command):
    done = subprocess.run(command, shell=True, capture_output=True, text=True, check=False)
    need(done.returncode == 0, (command, done.stderr))


class ThinDisk:
    def __init__(self, folder):
        self.folder, self.pool = folder, f"{D}/pool-{os.urandom(4).hex()}"
        os.makedirs(folder, exist_ok=True), os.mkdir(self.pool)
        atexit.register(subprocess.run, ["umount", "--lazy", "--quiet", folder, self.pool])
        # The journal and the tables have their room. Only free blocks are given back to the pool.
        sh(f"mount -t tmpfs -o size=64m none {self.pool} && truncate -s 48m {self.pool}/disk")
        sh(f"mkfs.ext4 -q -b 4096 -J size=4 {self.pool}/disk && fallocate -l 48m {self.pool}/disk")
        sh(f"mount -o loop {self.pool}/disk {folder}")

    def fail(self):
        sh(f"sync -f {self.folder} && fstrim {self.folder}")
        subprocess.run(
            f"cat /dev/zero > {self.pool}/filler", shell=True, capture_output=True, check=False
        )

    def mend(self):
        if os.path.exists(f"{self.pool}/filler"):
            os.remove(f"{self.pool}/filler")

    def reboot(self):
        """A clean one: all that the kernel still means to write is written."""
        sh(f"umount {self.folder} && mount -o loop {self.pool}/disk {self.folder}")
