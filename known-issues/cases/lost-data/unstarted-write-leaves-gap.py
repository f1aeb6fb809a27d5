#!/usr/bin/env python3
# "A `write` that fails or is cancelled ends its upload": also one whose task is cancelled before its first step.
import asyncio

from kinfold import Key, KinfoldError, Scope
from rig import *


async def main():
    ada, key = await phone("Ada"), Key(name="file")
    await ada.create_identity()
    upload = await ada.begin_put(key)
    await upload.write(b"one ")
    try:
        await asyncio.wait_for(
            upload.write(b"two "), None if CONTROL else 0
        )  # A deadline that has just passed
    except TimeoutError:
        print("the second write was cancelled")
    try:
        await upload.write(b"three")
        await upload.finish()
    except KinfoldError.Invalid:
        finish(0)
    value = await ada.value(key, Scope.LATEST)
    print("saved:", value)
    finish(int(value != b"one two three"))


asyncio.run(main())
