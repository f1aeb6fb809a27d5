#!/usr/bin/env python3
"""A cell whose three disks have filled up, half of each with other files, still gives out what it holds."""

import os
import subprocess
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvp("unshare", ["unshare", "--mount", "env", "IN_NAMESPACE=1", sys.executable, *sys.argv])

from cell import becomes_whole, found_family, has, init, save, start
from links import CONTROL, D, need, run

names = init(settings=f"limits.total_bytes_max = {8 << 20}" if CONTROL else "")
folders = [f"{D}/{name}/data" for name in names]
try:
    for folder in folders:
        os.mkdir(folder)
        mount = ["mount", "-t", "tmpfs", "-o", "size=24m", "none", folder]
        need(subprocess.run(mount, check=False).returncode == 0, "a small disk")
    start(*names)
    need(becomes_whole(), "the cell is whole")
    found_family()
    need(save("ann", "note"), "the save is confirmed")
    for folder in folders:
        with open(f"{folder}/other", "wb") as file:
            file.write(bytes(12 << 20))
    saves = (save("ann", f"photo{it}", os.urandom(3 << 20)) for it in range(9))
    need(not all(saves), "the cell is full")
    print(run("tablet", "sync", "--at-most", "10s").stderr.decode())
finally:
    subprocess.run(["umount", "--lazy", *folders], check=False)
sys.exit(0 if has("tablet", "note") else "the other device cannot fetch a confirmed save")
