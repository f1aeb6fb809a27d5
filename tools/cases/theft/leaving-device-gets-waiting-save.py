#!/usr/bin/env python3
"""A device gets no save that follows its proposed removal, though its relay hears of the proposal only after the save."""

import asyncio
import sys

import kinfold
from far_site import PATIENCE, has, hears, listening_devices, start_cell
from links import CONTROL, need, path


async def main():
    ann, laptop, tablet, desktop = await listening_devices("accc")
    path.delay = 0.001 if CONTROL else 0.2
    await ann.propose(kinfold.Operation.REMOVE_DEVICE(tablet.key()))
    need((await ann.sync(PATIENCE)).caught_up, "the cell confirms the proposal")
    await asyncio.sleep(1 if CONTROL else 0)
    await laptop.put(kinfold.Key(name="password"), b"new")
    # The relay tells both listeners at once, so a push to the tablet has left by then.
    need(await hears(desktop, "password"), "the save goes through")
    await tablet.sync(PATIENCE / 15)
    return "the stolen tablet has the password" if await has(tablet, "password") else 0


start_cell()
sys.exit(asyncio.run(main()))
