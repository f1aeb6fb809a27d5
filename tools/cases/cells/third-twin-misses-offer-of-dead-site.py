#!/usr/bin/env python3
"""A save that has reached only one twin when its relay dies reaches the other long before their next tour."""

import asyncio
import sys

import kinfold
from cell import kill
from far_site import hears, listening_devices, start_cell
from links import CONTROL, need, path


async def main():
    ann, near, far = await listening_devices("abc")
    path.delay = 0.3
    await ann.put(kinfold.Key(name="note"), b"x")
    need(await hears(near, "note"), "two sites have the save")
    if not CONTROL:
        kill("a0")
    return 0 if await hears(far, "note", 25) else "the device at c has not heard of the save"


start_cell()
sys.exit(asyncio.run(main()))
