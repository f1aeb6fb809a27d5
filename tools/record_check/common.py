"""What the run and its checker share."""

from __future__ import annotations

import hashlib
from typing import Any

Entry = dict[str, Any]
# An identity's name, a context and a key.
Key = tuple[str, str, str]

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
}
# Each is played only when asked for. story.py names their scripts.
SCENES = ("phases", "consent", "turns", "regret", "slow")
PHASES = ("draft", "invited", "recovering", "catching_up", "active", "seat_lost", "removed")
PUT_BACKS = ("old_data", "old_home")
# An archive's batches interleave in these. Some names are the start of others, and one is very long.
FOLDERS = ("a", "ab", "ab/c", "photos/2026", "photos/2027", "é ü", "/".join(["deep" * 50] * 4))
ARCHIVE_BATCH_KEYS, ARCHIVE_BATCHES_MAX = 300, 12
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
PHONE_MIB_MAX, RELAY_MIB_MAX = 96, 256


def value_of(owner: str, context: str, key: str, size: int) -> bytes:
    """No size is used twice for one key, so a listing's size names the write."""
    return hashlib.shake_128(f"{owner}/{context}/{key}/{size}".encode()).digest(size)


def digest(data: bytes) -> str:
    return hashlib.sha1(data).hexdigest()[:12]


class Stop(Exception):
    pass
