#!/usr/bin/env python3
# `status` works on a full disk, also through `serve` and just after saves have failed.
from smallphones import *  # isort: skip

from links import *

small_disk("ann"), k("ann", "init", "ann"), k("ann", "create"), k("ann", "put", "note", "hello")
spawn(K, "--home", f"{D}/ann", "serve", stdout=subprocess.PIPE).stdout.readline()
fill("ann")
open(f"{D}/photo", "wb").write(os.urandom(300_000))
seen = []
for _ in range(8):
    need(CONTROL or run("ann", "put", "photo", "--file", f"{D}/photo").returncode, "a full disk")
    seen.append(error(run("ann", "status")))
    need(state("ann", "note") == "pending", "a read")
print("status:", seen)
sys.exit(int(any(seen)))
