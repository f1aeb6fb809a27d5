"""What the run and its checker share."""

from __future__ import annotations

import hashlib
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .world import World

Entry = dict[str, Any]
# An identity's name, a context and a key.
Key = tuple[str, str, str]
# Each changes a record, and names the rule that must notice.
Lies = list[tuple[str, Callable[[list[Entry]], object]]]

# Each feature, and the share of seeds that have it.
FEATURES = {
    "serve": 0.75,
    "kill": 0.9,
    "pause": 0.5,
    "cut": 0.7,
    "relays": 0.8,
    "data": 0.75,
    "rot": 0.4,
    "home": 0.5,
    "lose": 0.6,
    "disk": 0.45,
    "metered": 0.45,
    "days": 0.5,
    "quota": 0.25,
    "narrow": 0.25,
    "rotate": 0.9,
    "devices": 0.85,
    "deals": 0.8,
    "recover": 0.7,
    "moves": 0.6,
    "compact": 0.6,
    "large": 0.85,
    "batches": 0.6,
    "wide": 0.25,
    "three": 0.25,
    "passive": 0.3,
    "orphans": 0.7,
    "deletion": 0.3,
    "clocks": 0.2,
    "away": 0.7,
    "purge": 0.6,
    "ages": 0.3,
    "listen": 0.25,
    "tight": 0.12,
    "forget": 0,
    "cancel": 0.5,
    "cell": 0,
    "archive": 0.3,
    "apply": 0.8,
    "changes": 0.8,
    "look_ups": 0.6,
    "two_left": 0.4,
    "two_cells": 0,
    "sites": 0,
    "bucket": 0,
}
# Each is played only when asked for. story.py names their scripts.
SCENES = (
    "phases",
    "consent",
    "turns",
    "regret",
    "slow",
    "outages",
    "blackouts",
    "drafts",
    "kept_batch",
)
# These are too, and go with any profile but one with a quota.
HOT_SCENES = ("hot_keys", "successor")
PHASES = ("draft", "invited", "recovering", "catching_up", "active", "seat_lost", "removed")
HARMS = ("wipe", "old_data", "old_home", "flip", "tear")
SITES, PARTITIONS = 3, 1024
DAY_S = 86400
PUT_BACKS = ("old_data", "old_home")
# An archive's batches interleave in these. Some names are the start of others, and one is very long.
FOLDERS = ("a", "ab", "ab/c", "photos/2026", "photos/2027", "é ü", "/".join(["deep" * 50] * 4))
ARCHIVE_BATCH_KEYS, ARCHIVE_BATCHES_MAX = 300, 12
# The context of hot keys. Its values move between keys.
HOT = "hot"
# What `list` can be asked for. The last is no view of values.
SCOPES = ("history", "latest", "settled", "pending")
LARGE_BYTES = 64 << 10
CONTEXTS = ["", "", "", "c"]
QUOTA = 2 << 20
# A calm lets a week pass after this many rounds, if a guardian change waits for one who cannot answer.
WEEK_ROUNDS = 6
# How many times one calm with no relay goes on after it has stalled.
STALLS_MAX = 3
# Before it, a version did not name its device, and a put could not name what it replaces.
FIRST_TO_NAME_WRITES = [0, 6, 0]
# Before it, `sync` could exit with 0 and say that it had not caught up.
FIRST_WITH_STRICT_SYNC = [0, 6, 0]
PATIENCE_S = 120
PHONE_MIB_MAX, RELAY_MIB_MAX = 64, 256


def value_of(owner: str, context: str, key: str, size: int) -> bytes:
    """No size is used twice for one key, so a listing's size names the write."""
    key = "" if context == HOT else key
    return hashlib.shake_128(f"{owner}/{context}/{key}/{size}".encode()).digest(size)


def digest(data: bytes) -> str:
    return hashlib.sha1(data).hexdigest()[:12]


@contextmanager
def repeating(step: Callable[[], None]) -> Iterator[None]:
    over = Event()

    def repeat() -> None:
        while not over.is_set():
            step()

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(repeat)
        try:
            yield
        finally:
            over.set()
        running.result()


def until(w: World, what: str, look: Callable[[], Any]) -> Any:
    """Gives the first answer that is not empty."""
    end = w.now() + PATIENCE_S
    while not (answer := look()):
        if w.now() > end:
            w.note("stall", what=f"it never came that {what}")
            raise Stop
        time.sleep(0.1)
    return answer


class Stop(Exception):
    pass
