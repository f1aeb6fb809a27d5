"""Moves a phone to a new one amid the load, and kills each step at random (R19).

The new phone takes the old one's name in the record, so that no other check may notice a move.
"""

import itertools
import random
import shutil
from collections.abc import Iterator
from typing import Any

from .nodes import Phone, until
from .record import Entry, where

EVENT = "moving"
REFUSED = 4
KILL_AFTER_S = (0.002, 0.08)
KILLS_MAX = 3


def move(phone: Phone, draw: random.Random) -> None:
    with phone.stopped():
        if phone.is_gone:
            return
        old, new = (phone.stand_in(f"{phone.name}.{which}") for which in ("old", "new"))
        phone.home.rename(old.home)
        new.call("init", phone.name, event=EVENT)
        shutil.copy(old.home / "phone.toml", new.home)
        before = _status(old)
        has_moved = bool(_journals(before))
        if has_moved:
            phone.world.record.add("fault", kind="move", node=phone.name)
            _hand_over(old, new, draw)
            old.call("put", "after/move", value=b"never", event="moved_out")
            left, after = _status(old), _status(new)
            phone.world.record.add("moved", node=phone.name, before=before, left=left, after=after)
        kept, spare = (new, old) if has_moved else (old, new)
        kept.home.rename(phone.home)
        shutil.rmtree(spare.home)


def violations(events: dict[str, list[Entry]]) -> Iterator[str]:
    for event in events["moved"]:
        before, left, after = (_journals(event[name]) for name in ("before", "left", "after"))
        if left or event["left"]["situation"] != "moved_out":
            yield f"{where(event)}: the old phone still has its journals"
        if event["after"]["phone"] != event["before"]["phone"]:
            yield f"{where(event)}: the new phone has another key"
        for journal, old in before.items():
            phase = after.get(journal, {}).get("phase")
            # Reading all of the store may find damage that the old phone had not met.
            if phase not in (old["phase"], "catching_up") and old["phase"] != "catching_up":
                yield f"{where(event)} was {old['phase']} for {old['owner']}, and arrived {phase}"
    for call in events["moved_out"]:
        if call["code"] != REFUSED:
            yield f"{where(call)}: a save after moving out gave {call['code']}"
    if not events["moved"]:
        yield "no phone moved"


def _hand_over(old: Phone, new: Phone, draw: random.Random) -> None:
    asked = new.call("move", "request", event=EVENT)
    parcels = (old.home / f"parcel-{number}" for number in itertools.count())
    out = ("move", "out", asked["request"], "--code", asked["code"], "--parcel")
    for _ in range(draw.randint(0, KILLS_MAX)):
        old.interrupt(draw.uniform(*KILL_AFTER_S), *out, str(next(parcels)))
    parcel = next(parcels)
    until(f"{old.name} moves out", lambda: old.call(*out, str(parcel), event=EVENT))
    for _ in range(draw.randint(0, KILLS_MAX)):
        new.interrupt(draw.uniform(*KILL_AFTER_S), "move", "in", str(parcel))

    def has_moved_in() -> bool:
        new.call("move", "in", str(parcel), event=EVENT)
        return _status(new)["situation"] not in ("new", "moving_in")

    until(f"{new.name} moves in", has_moved_in)


def _status(phone: Phone) -> Any:
    return phone.insist("status", event=EVENT)


def _journals(status: Entry) -> dict[str, Entry]:
    return {one["journal"]: one for one in (status["own"], *status["held"]) if one}
