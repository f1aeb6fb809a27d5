"""Prints for how many whole days the oldest warrant has stood, by the counts in a bucket's folder."""

import sys
from collections.abc import Iterator
from pathlib import Path

DAY_MS, HASH_BYTES = 24 * 3600 * 1000, 32


def numbers(stored: bytes) -> Iterator[int]:
    """Each takes seven bits a byte, the lowest first."""
    number = shift = 0
    for byte in stored:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield number
            number = shift = 0


def waits_ms(bucket: Path) -> list[int]:
    """A file has a count, then each warrant's key and wait, and then a hash."""
    while True:
        try:
            files = [it.read_bytes() for it in bucket.glob("*/waits/*") if "#" not in it.name]
        except FileNotFoundError:
            continue  # A relay has replaced it since the listing.
        return [wait for it in files for wait in list(numbers(it[:-HASH_BYTES]))[2::2]]


print(max(waits_ms(Path(sys.argv[1])), default=0) // DAY_MS)
