"""One process of a crowd. It reads orders from standard input, and answers each with a number."""

import asyncio
import json
import os
import random
import resource
import sys
import time
from datetime import timedelta

import kinfold

CONTACT, HOMES, COUNT, BAND = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
groups = {"owners": [], "guardians": [], "all": []}


async def phone(name, group):
    options = kinfold.PhoneOptions(
        home=f"{HOMES}/{name}", name=name, relays=[CONTACT], online=False
    )
    one = await kinfold.open_phone(options, None)
    groups[group].append(one), groups["all"].append(one)
    return one


async def count(work, items, at_once):
    places = asyncio.Semaphore(at_once or len(items))

    async def one(item):
        async with places:
            return bool(await work(item))

    return sum(await asyncio.gather(*map(one, items)))


async def sync(one, seconds):
    return (await one.sync(timedelta(seconds=seconds))).caught_up


async def found_all():
    bands = [
        [await phone(f"g{at}.{it}", "guardians") for it in range(5)] for at in range(0, COUNT, BAND)
    ]

    async def found(index):
        owner, guardians = await phone(f"o{index}", "owners"), bands[index // BAND]
        await owner.create_identity()
        invitation = (await owner.invite(kinfold.Role.GUARDIAN)).text
        for guardian in guardians:
            await owner.admit((await guardian.accept(invitation)).text)
        await owner.found(kinfold.Holders(guardians=[it.key() for it in guardians]), [])
        if await sync(owner, 30):
            return True
        # A genesis that was given twice may not be new, and then only guardians can say that nothing was lost.
        for _ in range(2):
            for guardian in guardians:
                await sync(guardian, 30)
        return await sync(owner, 30)

    return await count(found, range(COUNT), 8)


async def put(name, size):
    """Each owner saves a value."""
    value = os.urandom(size)
    return await count(lambda it: it.put(kinfold.Key(name=name), value), groups["owners"], 8)


async def wake(group, seconds, at_once=0):
    """How many have caught up."""
    return await count(lambda it: sync(it, seconds), groups[group], at_once)


async def count_busy(group, seconds):
    """How many wakes end with `busy`, or with no answer."""

    async def one(it):
        causes = [short.cause for short in (await it.sync(timedelta(seconds=seconds))).shortfalls]
        return kinfold.Cause.BUSY in causes or kinfold.Cause.OUT_OF_TIME in causes

    return await count(one, groups[group], 0)


async def keep_saving(seconds):
    """Each owner saves a note and syncs, again and again. Returns how many saves were confirmed."""
    end = time.monotonic() + seconds

    async def one(it):
        confirmed = 0
        while time.monotonic() < end:
            await asyncio.sleep(random.random() / 2)
            await it.put(kinfold.Key(name="note"), os.urandom(100))
            confirmed += await sync(it, 10)
        return confirmed

    return sum(await asyncio.gather(*map(one, groups["owners"])))


async def connect(group, within_s):
    """They go online at random times, and stay."""

    async def one(it):
        await asyncio.sleep(random.random() * within_s)
        await it.connect()

    return await count(one, groups[group], 0)


async def disconnect(group):
    return await count(lambda it: it.disconnect(), groups[group], 0)


async def main():
    print(await found_all(), flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        name, *arguments = json.loads(line)
        print(await globals()[name](*arguments), flush=True)
    os._exit(0)


asyncio.run(main())
