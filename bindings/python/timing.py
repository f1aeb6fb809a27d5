"""Times saves and reads, as crates/kinfold-ffi/examples/timing.rs does through the library."""

import asyncio
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable

import kinfold
from kinfold import Key, Phone, Scope

CASES = [(256, 3000), (16 << 20, 11)]
"""The size of a value, and how many are saved."""


async def report(name: str, keys: list[Key], call: Callable[[Key], Awaitable[object]]) -> None:
    times, cpu = [], time.process_time()
    for key in keys:
        start = time.perf_counter()
        await call(key)
        times.append(time.perf_counter() - start)
    cpu = (time.process_time() - cpu) / len(keys)
    print(f"{name}: median {statistics.median(times) * 1e6:.0f} us, CPU {cpu * 1e6:.0f} us")


async def time_case(phone: Phone, size: int, count: int) -> None:
    value = b"\x07" * size
    keys = [Key(name=f"{size}/{index}") for index in range(count)]

    async def read(key: Key) -> None:
        versions = await phone.get(key, Scope.LATEST)
        assert len(await phone.read(versions[0])) == size

    async def value_in_one_call(key: Key) -> None:
        assert len(await phone.value(key, Scope.LATEST) or b"") == size

    await report(f"save {size} B", keys, lambda key: phone.put(key, value))
    await report(f"read {size} B", keys, read)
    await report(f"value {size} B", keys, value_in_one_call)


async def main(home: str) -> None:
    phone = await kinfold.open_phone(kinfold.PhoneOptions(home=home, name="", relays=[]))
    await phone.create_identity()
    for size, count in CASES:
        await time_case(phone, size, count)
    await phone.shutdown()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        asyncio.run(main(temporary))
