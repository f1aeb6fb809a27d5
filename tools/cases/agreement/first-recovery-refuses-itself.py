#!/usr/bin/env python3
# A recovery on a phone with an empty draft ends as done, or else is refused and never wins.
from datetime import timedelta

import kinfold
from owners import *

start_relays(proxied=False), family(devices=())
k("ann", "put", "note", "precious"), wake("ann", *G, "ann")
link = k("bob", "link", "ann")["link"]


async def recover():
    """The app has made an identity at its first start. Then Ann chooses to recover hers."""
    phone = await kinfold.open_phone(
        kinfold.PhoneOptions(home=f"{D}/new", name="new", relays=contacts, online=False), None
    )
    if not CONTROL:
        await phone.create_identity()
    asked = await phone.recover(link)
    print("At once:", await phone.wait_operation(asked.id, timedelta(0)))
    for g in G:
        k(g, "requests", asked.request), k(g, "approve", asked.code)
    for _ in range(6):
        wake(*G), await phone.sync(timedelta(seconds=20))
    last = await phone.wait_operation(asked.id, timedelta(0))
    print("At last:", last)
    print("The note:", await phone.value(kinfold.Key(name="note"), kinfold.Scope.LATEST))
    return last


last = asyncio.run(recover())
wake("ann")
print("Ann's old phone is", own("ann")["phase"])
sys.exit(int(isinstance(last, kinfold.OperationState.DONE) != (own("ann")["phase"] == "removed")))
