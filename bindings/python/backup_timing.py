"""Times `backup` and `restore` through Python and the program, and shows their peak memory.

Run it with `bindings/run python backup_timing`. Each figure is a whole process, with real fsyncs.
"""

import asyncio
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kinfold
from kinfold import Item, Key, Phone

CASES = [(0, 0), (500, 100_000), (50_000, 1000), (1, 50_000_000), (1, 120_000_000)]
"""How many values a draft has, and the size of each."""
RUNS = 3
PROFILE = os.environ.get("PROFILE", "release").replace("dev", "debug")
PROGRAM = Path(__file__).parents[2] / PROFILE / "kinfold"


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


def measure(*command: object) -> tuple[float, float]:
    """The seconds that a process takes, and the most megabytes that it holds."""
    start = time.perf_counter()
    child = subprocess.Popen([str(it) for it in command], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, command
    return time.perf_counter() - start, usage.ru_maxrss / 1000


def time_case(folder: Path, count: int, size: int) -> None:
    ways = {"Python": [sys.executable, __file__], "program": [str(PROGRAM), "--quiet", "--home"]}
    key, old, file = kinfold.new_backup_key(), folder / "old", folder / "backup"
    measure(*ways["program"], old, "init", "Ada")
    measure(*ways["Python"], old, "fill", count, size)
    figures: dict[str, list[tuple[float, float]]] = {}
    for _ in range(RUNS):
        for name, way in ways.items():
            with tempfile.TemporaryDirectory() as new:
                measure(*ways["program"], new, "init", "Ada")
                for verb, home in (("backup", old), ("restore", new)):
                    figure = measure(*way, home, verb, file, key)
                    figures.setdefault(f"{verb}, {name}", []).append(figure)
    for name, runs in sorted(figures.items()):
        times = [seconds for seconds, _ in runs]
        print(
            f"{count} x {size} B, {name}: median {statistics.median(times):.2f} s, "
            f"worst {max(times):.2f} s, {max(memory for _, memory in runs):.0f} MB"
        )


if __name__ == "__main__":
    if sys.argv[1:]:
        asyncio.run(carry_out(*sys.argv[1:]))
    else:
        for case in CASES:
            with tempfile.TemporaryDirectory() as temporary:
                time_case(Path(temporary), *case)
