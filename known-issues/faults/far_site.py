"""A cell whose site c can be far from the others, and apps that listen to one relay each."""

import asyncio
import time
from datetime import timedelta

import kinfold
from cell import addresses, becomes_whole, init, listens, own_settings, start, summary
from links import D, contacts, need, path
from ports import free_port

PATIENCE = timedelta(seconds=30)


def start_cell():
    """The other two dial c, so `path.delay` delays all that it hears and says."""
    port = free_port()
    addresses["c0"] = f"127.0.0.1:{path.front(port, 'c0')}"
    own_settings["c0"] = f', cells.listen = "127.0.0.1:{port}"'
    start(*init())
    need(becomes_whole(), summary())


async def open_app(name, sites):
    relays = [f"{contacts[0].split('@')[0]}@{'+'.join(listens[f'{it}0'] for it in sites)}"]
    options = kinfold.PhoneOptions(home=f"{D}/{name}", name=name, relays=relays, online=False)
    return await kinfold.open_phone(options, None)


async def listening_devices(sites, family=""):
    """One identity's devices, one in each of these sites. Its guardians sleep."""
    devices = [await open_app(f"{family}d{place}", site) for place, site in enumerate(sites)]
    guardians = [await open_app(f"{family}g{place}", "a") for place in range(5)]
    first, *others = devices
    await first.create_identity()
    for role, apps in ((kinfold.Role.GUARDIAN, guardians), (kinfold.Role.DEVICE, others)):
        for app in apps:
            await first.admit((await app.accept((await first.invite(role)).text)).text)
    holders = kinfold.Holders(guardians=[it.key() for it in guardians])
    await first.found(holders, [it.key() for it in others])
    await first.sync(PATIENCE)
    for _ in range(3):
        await asyncio.gather(*(it.sync(PATIENCE) for it in devices + guardians))
    for device in devices:
        await device.connect()
    await first.put(kinfold.Key(name="first"), b"x")
    need(all([await hears(it, "first") for it in others]), "the devices listen")
    return devices


async def has(app, name):
    return bool(await app.get(kinfold.Key(name=name), kinfold.Scope.LATEST))


async def hears(app, name, seconds=30):
    deadline = time.monotonic() + seconds
    while not await has(app, name) and time.monotonic() < deadline:
        await asyncio.sleep(0.01)
    return await has(app, name)
