#!/usr/bin/env python3
# P118: once set_metered(True) has returned, a large value waits, but for the few MB that are already on the wire.
import asyncio

from kinfold import Key
from rig import *


async def slow(contact):
    """A path of 8 MB/s to one of this script's relays."""
    key, address = contact.split("@")

    async def pipe(reader, writer):
        try:
            while data := await reader.read(65536):
                writer.write(data)
                await asyncio.gather(writer.drain(), asyncio.sleep(len(data) / 8e6))
        except OSError:
            pass
        writer.close()

    async def serve(reader, writer):
        their_reader, their_writer = await asyncio.open_connection(*address.rsplit(":", 1))
        await asyncio.gather(pipe(reader, their_writer), pipe(their_reader, writer))

    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    return f"{key}@127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def spent_while_metered(one):
    used = lambda: one.traffic().sent_bytes + one.traffic().received_bytes
    start = used()
    await one.set_metered(CONTROL)
    await one.connect()
    while not CONTROL and used() < start + 1_000_000:
        await asyncio.sleep(0.01)
    await one.set_metered(True)
    start, last = used(), -1e9
    while used() - last > 100_000:
        last = used()
        await asyncio.sleep(1.5)
    await one.set_metered(False)
    return used() - start


async def main():
    start_relays(1)
    RELAYS[:] = [await slow(RELAYS[0])]
    ada, tablet, *guardians = [
        await phone(name) for name in ["Ada", "tablet", "g1", "g2", "g3", "g4", "g5"]
    ]
    await found(ada, guardians, [tablet])
    await ada.put(Key(name="video"), os.urandom(40_000_000))
    sent = await spent_while_metered(ada)
    await ada.sync(WAKE * 3)
    received = await spent_while_metered(tablet)
    print(
        f"of a 40 MB value, after set_metered(True): Ada sent {sent / 1e6:.1f} MB, the tablet fetched {received / 1e6:.1f} MB"
    )
    finish(0 if max(sent, received) < 12_000_000 else 1)


asyncio.run(main())
