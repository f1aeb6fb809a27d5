"""The Python side of backup_timing.py: HOME fill COUNT SIZE, or HOME backup|restore FILE KEY."""

import asyncio
import os
import sys

import kinfold
from kinfold import Item, Key, Phone


async def open_phone(home: str) -> Phone:
    return await kinfold.open_phone(kinfold.PhoneOptions(home=home, name="Ada", relays=[]))


async def fill(home: str, count: int, size: int) -> None:
    phone = await open_phone(home)
    await phone.create_identity()
    for first in range(0, count, 100):
        names = [f"{index:06}" for index in range(first, min(first + 100, count))]
        await phone.put_many([Item(key=Key(name=it), value=os.urandom(size)) for it in names])
    await phone.shutdown()


async def carry_out(home: str, verb: str, file: str, key: str) -> None:
    if verb == "fill":
        return await fill(home, int(file), int(key))
    phone = await open_phone(home)
    await (phone.backup if verb == "backup" else phone.restore)(key, file)
    await phone.shutdown()


if __name__ == "__main__":
    asyncio.run(carry_out(*sys.argv[1:]))
