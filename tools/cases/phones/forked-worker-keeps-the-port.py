#!/usr/bin/env python3
# A listening phone that was shut down must open again, also while a forked worker lives.
import asyncio
import multiprocessing
import time

from ports import free_port
from rig import *


async def main():
    listen = f"127.0.0.1:{free_port()}"
    ann = await phone("ann", listen=listen)
    worker = multiprocessing.get_context("fork").Process(
        target=time.sleep, args=(0 if CONTROL else 6,)
    )
    worker.start()
    await asyncio.sleep(0.5)
    await ann.shutdown()
    try:
        await phone("ann", listen=listen)
        return print("ok   it opens again") or 0
    except kinfold.KinfoldError as error:
        return print("FAIL", repr(error)) or 1
    finally:
        worker.join()


finish(asyncio.run(main()))
