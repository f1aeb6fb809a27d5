#!/usr/bin/env python3
# A device does not say that it has caught up from a guardian that has told it of acknowledged facts which both lack.
import shutil
import subprocess

import links
from hot import G, enlist, put, rounds, values, verdict
from links import CONTROL, D, K, k, need, run
from ports import free_port

links.start_relays(2, proxied=False)
links.phones("ann", "tablet", *G[1:])
k(
    "g1",
    "init",
    "g1",
    "--listen",
    f"127.0.0.1:{free_port()}",
    *[w for c in links.contacts for w in ("--relay", c)],
)
k("ann", "create"), enlist("ann", G, ["tablet"]), k("ann", "found"), rounds("ann", "tablet")
shutil.copytree(f"{D}/g1/data", f"{D}/backup")
put("ann", "photo", "photo", 200_000), rounds("ann", count=1)
need(values("ann", "photo", "--settled") == ["photo"], "the photo is acknowledged")

# The trigger: the one guardian that listens gets its data folder back from a backup.
if not CONTROL:
    shutil.rmtree(f"{D}/g1/data"), shutil.copytree(f"{D}/backup", f"{D}/g1/data")
links.relay_down(0), links.relay_down(1)
need(
    links.spawn(K, "--home", f"{D}/g1", "serve", stdout=subprocess.PIPE).stdout.readline(),
    "serve starts",
)

codes = [run("tablet", "sync", "--at-most", "5s").returncode for _ in range(3)]
trouble = {it["name"]: it["trouble"] for it in k("tablet", "status")["own"]["members"]}["g1"]
shown = values("tablet", "photo")
print(f"sync gave {codes}, the guardian's trouble is {trouble}, and the tablet shows {shown}")
verdict(shown == ["photo"] or codes[-1] != 0)
