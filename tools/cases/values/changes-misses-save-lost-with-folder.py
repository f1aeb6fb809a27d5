#!/usr/bin/env python3
# A mirror that follows `changes` must match the phone after its data folder is put back and has lost a save that the app had read.
import asyncio
import shutil

from kinfold import Key, KinfoldError, Scope
from rig import CONTROL, D, finish, found, phone, rounds, start_relays

NOTE = Key(name="note")


async def main():
    start_relays()
    a, b, *guardians = [await phone(it) for it in ["a", "b", "g1", "g2", "g3", "g4", "g5"]]
    await found(a, guardians, [b])
    token = (await b.changes()).token
    await a.put(NOTE, b"first")
    await rounds(3, a, *guardians, b)
    await b.shutdown()
    shutil.copytree(f"{D}/b/data", f"{D}/backup")
    b = await phone("b")
    await a.put(NOTE, b"second")
    await rounds(1, a)

    # The manual's loop. The trigger: a pending save arrives between `changes` and the read, as it may on any phone that is online.
    if CONTROL:
        await rounds(1, b)
    page = await b.changes(token)
    if page.keys != [NOTE]:
        print("set-up failed:", page), finish(2)
    await rounds(1, b)
    mirror, token = await b.value(NOTE, Scope.LATEST), page.token

    await b.shutdown()
    shutil.rmtree(f"{D}/b/data"), shutil.copytree(f"{D}/backup", f"{D}/b/data")
    b = await phone("b")
    try:
        page = await b.changes(token)
    except KinfoldError as error:
        print("it does not answer yet:", error), finish(0)
    shown = await b.value(NOTE, Scope.LATEST)
    if page.keys is None or NOTE in page.keys:
        mirror = shown
    print(f"changes lists {page.keys}. The mirror has {mirror}, and the phone {shown}")
    finish(int(mirror != shown))


asyncio.run(main())
