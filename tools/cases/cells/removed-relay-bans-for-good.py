#!/usr/bin/env python3
"""The operator must be able to lift any ban, also one that a replaced relay has ordered with its copy of `service.key`."""

import json
import subprocess
import sys
import tomllib

import cell
import links
from links import CONTROL, D, need
from stranger import Link, varint

BAN = 6
cell.start(*cell.init(1)), need(cell.becomes_whole(), "a whole cell"), cell.found_family()
cell.kill("c0"), cell.change(["a0", "b0", "c0x"]), need(cell.becomes_whole(), "c0 is replaced")
cell.dial_only("ann", "a0"), need(cell.save("ann", "before"), "a save")

# All of this is in the replaced machine's folder. The order is that of `kinfold ban`, but for its time.
with open(f"{D}/c0/layout.toml", "rb") as file:
    a0 = next(it for it in tomllib.load(file)["plan"]["relays"] if it["name"] == "a0")
secret = bytes.fromhex(open(f"{D}/c0/service.key").read())
order = {"is_banned": True, "given_ms": 1_800_000_000_000 if CONTROL else 2**64 - 1}
question = json.dumps({"journal": cell.journal_of("ann"), "order": order}).encode()
try:
    link = Link(f"{a0['key']}@{a0['address']}", secret)
    for frame in (bytes([1, BAN, 1, 32]) + bytes(32), question):
        link.write(varint(len(frame) << 3 | 2) + frame)
        answer = link.next_frame()
    print("a0 answers", answer.decode())
except OSError:
    print("a0 refuses the order.")
print("Ann's `sync` exits with", *links.wake("ann"))

lift = [links.K, "ban", cell.journal_of("ann"), "--lift", "--config", f"{D}/service/service.toml"]
done = subprocess.run(lift, capture_output=True, text=True, check=False)
print(f"`ban --lift` exits with {done.returncode}:", done.stdout.strip(), done.stderr.strip())
links.wake(*["ann", *cell.GUARDIANS] * 2)
done = links.run("ann", "sync", "--at-most", "10s")
print(f"Ann's `sync` then exits with {done.returncode}:", done.stderr.decode()[:200])
sys.exit(int(done.returncode == 4))
