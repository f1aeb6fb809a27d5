#!/usr/bin/env python3
# With a fixed `listen` port too, a second process waits `lock_wait` for the home, and otherwise gets `InUse`.
import asyncio
import sys

from ports import free_port
from rig import CONTROL, D, finish, phone

EXTENSION = """
import asyncio, datetime, sys, kinfold
async def main():
    options = kinfold.PhoneOptions(home=sys.argv[1], name="a", relays=[], listen=sys.argv[2],
                                   lock_wait=datetime.timedelta(seconds=int(sys.argv[3])))
    print(flush=True)
    try:
        await kinfold.open_phone(options)
        print("opened")
    except kinfold.KinfoldError as error:
        print(type(error).__name__)
asyncio.run(main())
"""


async def main():
    listen = f"127.0.0.1:{0 if CONTROL else free_port()}"
    app, results = await phone("a", listen=listen), []
    for wait in ("1", "20"):
        words = (sys.executable, "-c", EXTENSION, f"{D}/a", listen, wait)
        child = await asyncio.create_subprocess_exec(*words, stdout=asyncio.subprocess.PIPE)
        await child.stdout.readline()
        if wait == "20":
            await asyncio.sleep(2)
            await app.suspend()
        results.append((await child.communicate())[0].decode().strip())
    print(results)
    return 0 if results == ["InUse", "opened"] else 1


finish(asyncio.run(main()))
