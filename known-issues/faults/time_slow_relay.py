"""Times wakes and news on a busy cell while a part of it is slow, and how soon it is well again.

Usage: time_slow_relay.py KINFOLD FAULT SECONDS [LASTING_SECONDS], with the Python bindings on the path.
It prints one row of a table, and fails if a wake did, or if the cell was not back within a minute.
"""

import asyncio
import itertools
import random
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from datetime import timedelta

import cell
import kinfold
import slowdisk
from far_site import hears, listening_devices
from links import need, path
from ports import free_port

FAULT, SLOW_S = sys.argv[2], float(sys.argv[3])
LASTING_S = float(sys.argv[4]) if sys.argv[4:] else 40
WAKE, BACK_S = timedelta(seconds=10), 60
NAMES = ("a0", "b0", "c0")
metrics = {name: f"127.0.0.1:{free_port()}" for name in NAMES}
wakes: list[float] = []
failures: list[str] = []
news: list[float] = []


def slow_disks(*names: str) -> Callable[[float], None]:
    def slow_down(seconds: float) -> None:
        for name in names:
            slowdisk.set_ms(name, "sync", int(seconds * 1000))

    return slow_down


def slow_links(seconds: float) -> None:
    path.delay = seconds / 2


FAULTS = {
    "disk": slow_disks("c0"),
    "two-disks": slow_disks("b0", "c0"),
    "all-disks": slow_disks(*NAMES),
    # The round trip to its twins, and then to its phones too.
    "twins": slow_links,
    "links": slow_links,
}


def start_cell() -> None:
    cell.own_settings.update({name: f', metrics = "{metrics[name]}"' for name in NAMES})
    inner = free_port()
    cell.addresses["c0"] = f"127.0.0.1:{path.front(inner, 'c0')}"
    cell.own_settings["c0"] += f', cells.listen = "127.0.0.1:{inner}"'
    for name in cell.init():
        need(cell.try_start(name, *slowdisk.prefix(name)), cell.log(name))
    need(cell.becomes_whole(), cell.summary())
    if FAULT == "links":
        cell.listens["c0"] = f"127.0.0.1:{path.front(int(cell.listens['c0'].split(':')[1]), 'c0')}"


def is_well() -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        for address in metrics.values():
            opener.open(f"http://{address}/health", timeout=5).close()
    except (urllib.error.URLError, TimeoutError):
        return False
    return all(" is whole" in it for it in cell.verdicts())


async def keep_saving(app: kinfold.Phone, name: str, listener: kinfold.Phone) -> None:
    """Several saves a second. Of one at a time, it notes when another device has it."""

    async def time_news(key: str) -> None:
        start = time.monotonic()
        await hears(listener, key, LASTING_S + BACK_S)
        news.append(time.monotonic() - start)

    timed = None
    for key in (f"{name}/{number}" for number in itertools.count()):
        await app.put(kinfold.Key(name=key), b"x")
        if not timed or timed.done():
            timed = asyncio.create_task(time_news(key))
        await asyncio.sleep(random.expovariate(6))


async def keep_waking(app: kinfold.Phone, saves: bool) -> None:
    for number in itertools.count():
        if saves:
            await app.put(kinfold.Key(name="note"), str(number).encode())
        start = time.monotonic()
        report = await app.sync(WAKE)
        wakes.append(time.monotonic() - start)
        if not report.caught_up:
            failures.append("+".join(it.cause.name for it in report.shortfalls))
        await asyncio.sleep(random.expovariate(2))


async def main() -> bool:
    """One journal is busy: three devices write, and three wake. Nine others each have a device that saves and wakes."""
    busy = await listening_devices(["abc"] * 6)
    quiet = [(await listening_devices(["abc"], f"q{number}"))[0] for number in range(9)]
    for app in busy[3:] + quiet:
        await app.disconnect()
    work = [keep_saving(busy[it], str(it), busy[(it + 1) % 3]) for it in range(3)]
    work += [keep_waking(app, app in quiet) for app in busy[3:] + quiet]
    load = [asyncio.create_task(it) for it in work]
    await asyncio.sleep(2)
    wakes.clear(), news.clear()
    FAULTS[FAULT](SLOW_S)
    await asyncio.sleep(LASTING_S)
    during, end = sorted(wakes), time.monotonic()
    FAULTS[FAULT](0)
    is_back = await asyncio.to_thread(cell.becomes, is_well, BACK_S)
    back_s = time.monotonic() - end
    await asyncio.sleep(WAKE.total_seconds())
    need(not any(it.done() for it in load), load)
    slowest_s = max(wakes)
    print(
        f"| {FAULT} | {SLOW_S:g} | {len(during)} | {len(failures)} | {during[len(during) // 2]:.2f} | "
        f"{during[len(during) * 99 // 100]:.2f} | {slowest_s:.2f} | {max(news):.2f} | {back_s:.1f} |",
        *set(failures),
    )
    return is_back and not failures


start_cell()
sys.exit(not asyncio.run(main()))
