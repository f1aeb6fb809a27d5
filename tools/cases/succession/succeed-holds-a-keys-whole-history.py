#!/usr/bin/env python3
"""A hundred times the history of one key must not multiply the memory that `succeed`, and `status` after it, take."""

import asyncio
import json
from pathlib import Path

from kinfold import Item, Key
from rig import *

# A small parent, because a child's peak starts at its parent's.
PEAK = "import os, sys; _, code, used = os.wait4(os.spawnv(os.P_NOWAIT, sys.argv[1], sys.argv[1:]), 0); print(code, used.ru_maxrss >> 10)"


def peak_mib(home, command):
    words = [
        sys.executable,
        "-S",
        "-c",
        PEAK,
        PROGRAM,
        "--home",
        f"{D}/{home}",
        "--json",
        "--quiet",
        command,
    ]
    code, mib = subprocess.run(words, capture_output=True, text=True).stdout.split()[-2:]
    if code != "0":
        print("set-up failed:", command), finish(2)
    return int(mib)


async def peaks(name, saves):
    owner = await phone(name)
    await found(owner, [await phone(f"{name}{i}") for i in range(5)])
    items = [Item(key=Key(name="position"), value=b"%d" % i) for i in range(1000)]
    for _ in range(saves // len(items)):
        await owner.put_many(items)
    await owner.shutdown()
    Path(f"{D}/{name}/phone.toml").write_text(f'name = "{name}"\nrelays = {json.dumps(RELAYS)}\n')
    found_mib = [peak_mib(name, command) for command in ("space", "succeed", "status")]
    print(f"{saves} saves of one key. MiB for space, succeed and status: {found_mib}")
    return found_mib


async def main():
    start_relays()
    few, many = await peaks("ann", 5_000), await peaks("bob", 5_000 if CONTROL else 500_000)
    finish(int(max(many) > max(few) + 48))


asyncio.run(main())
