#!/usr/bin/env python3
# A phone on a full disk opens and reads, also if it is online and has renamed a photo before.
from smallphones import *  # isort: skip

import asyncio

import kinfold
from links import *

G = ["g1", "g2", "g3", "g4", "g5"]
start_relays(proxied=False), small_disk("ann"), phones("ann", *G), found("ann", G)
k("ann", "put", "note", "hello"), wake("ann", *G, "ann")
need(state("ann", "note") == "acknowledged", "the note")

# Offline, Ann renames a photo. Then the disk fills, and her notes take what the store had left.
open(f"{D}/photo", "wb").write(os.urandom(300_000))
k("ann", "put", "photo", "--file", f"{D}/photo")
k(
    "ann",
    *(["put", "holiday", "--file", f"{D}/photo"] if CONTROL else ["rename", "photo", "holiday"]),
)
fill("ann")
need(any(run("ann", "put", f"n{i}", "x" * 3000).returncode for i in range(2000)), "a full disk")
need(state("ann", "note") == "acknowledged", "a read while offline")

serve = spawn(K, "--home", f"{D}/ann", "serve", stdout=subprocess.PIPE)
serves = bool(serve.stdout.readline())
serve.terminate(), serve.wait()
print("`serve` starts:", serves)


async def attempt(call):
    try:
        return await call
    except kinfold.KinfoldError as error:
        return error


async def app():
    options = {"home": f"{D}/ann", "name": "ann", "relays": contacts}
    phone = opened = await attempt(kinfold.open_phone(kinfold.PhoneOptions(**options)))
    print("open_phone, online as by default:", repr(opened))
    if isinstance(opened, Exception):
        phone = await kinfold.open_phone(kinfold.PhoneOptions(**options, online=False))
    await attempt(phone.connect())
    reads = []
    for _ in range(10):
        reads.append(await attempt(phone.value(kinfold.Key(name="note"), kinfold.Scope.LATEST)))
        await asyncio.sleep(0.3)
    print(f"{reads.count(b'hello')} of 10 reads work after connect. The last: {reads[-1]!r}")
    await attempt(phone.shutdown())
    return not isinstance(opened, Exception) and reads.count(b"hello") == 10


sys.exit(0 if asyncio.run(app()) else 1)
