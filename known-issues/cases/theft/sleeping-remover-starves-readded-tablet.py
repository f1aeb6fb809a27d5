#!/usr/bin/env python3
# A tablet that has been removed and added again gets its data, though another device had also asked for that removal and sleeps since.
from hot import *

family("ann", "desk", "tablet")
put("ann", "will", "precious"), rounds("ann", "desk", "tablet", count=1)
# The tablet is mislaid. Ann removes it on the desktop, which syncs once and is shut; then on her phone.
k("ann", "devices", "remove", "tablet"), run("ann", "sync", "--at-most", "1s")
for g in G[:2]:
    run(g, "sync", "--at-most", "1s")
if not CONTROL:
    k("desk", "devices", "remove", "tablet")
run("desk", "sync", "--at-most", "1s")
rounds("ann")
print(
    devices("ann"), [(it.get("kind"), it["state"]) for it in k("ann", "operations")["operations"]]
)
need(devices("ann") == ["ann", "desk"], "the removal")
wake("tablet")
# It turns up again.
links.add_device("ann", "tablet"), rounds("ann", "tablet")
need(devices("ann") == ["ann", "desk", "tablet"], "the addition")
put("ann", "later", "text"), rounds("ann", "tablet", count=4)
got = run("tablet", "get", "later")
print("get:", got.returncode, got.stdout, got.stderr)
for words in (("sync", "--at-most", "5s"), ("put", "x", "y"), ("get", "will"), ("status",)):
    done = run("tablet", *words)
    print(words, done.returncode, done.stdout[:900], done.stderr)
print(subprocess.run([K, "--home", f"{D}/ann", "status"], capture_output=True, text=True).stdout)
rounds("desk", "ann", "tablet", count=4)
print("after the desktop's wake:", devices("ann"), run("tablet", "get", "later").returncode)
verdict(got.returncode == 0)
