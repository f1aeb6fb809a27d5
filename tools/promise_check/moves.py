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
CANCEL_CHANCE = 1 / 3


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
            _change_mind(old, new, draw)
            hand_over(old, new, draw)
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
            yield f"{where(call)}: a call that the move forbids gave {call['code']}"
    if not events["moved"]:
        yield "no phone moved"


def hand_over(old: Phone, new: Phone, draw: random.Random) -> None:
    """Makes a whole move. A parcel of 0.7.0 or earlier gives no receipt, and needs no key."""
    if receipt := _copy(old, new, draw):
        key = _step(old, draw, "finish", receipt)["key"]
        _step(new, draw, "unlock", key)


def _change_mind(old: Phone, new: Phone, draw: random.Random) -> None:
    """Now and then copies everything, and cancels. The receipt must then be of no use."""
    if draw.random() < CANCEL_CHANCE and (receipt := _copy(old, new, draw)):
        old.call("put", "amid/move", value=b"never", event="moved_out")
        _step(old, draw, "cancel")
        old.call("move", "finish", receipt, event="moved_out")
        if draw.random() < 1 / 2:
            _step(new, draw, "cancel")


def _copy(old: Phone, new: Phone, draw: random.Random) -> str | None:
    """Takes the old phone's parcel to the new one, and returns the receipt."""
    asked = new.call("move", "request", event=EVENT)
    names = (old.home / f"parcel-{number}" for number in itertools.count())
    parcels = (name for name in names if not name.exists())
    out = ("move", "out", asked["request"], "--code", asked["code"], "--parcel")
    for _ in range(draw.randint(0, KILLS_MAX)):
        old.interrupt(draw.uniform(*KILL_AFTER_S), *out, str(next(parcels)))
    parcel = next(parcels)
    until(f"{old.name} moves out", lambda: old.call(*out, str(parcel), event=EVENT))
    for _ in range(draw.randint(0, KILLS_MAX)):
        new.interrupt(draw.uniform(*KILL_AFTER_S), "move", "in", str(parcel))

    answers: list[Any] = []

    def has_moved_in() -> bool:
        answers[:] = [new.call("move", "in", str(parcel), event=EVENT) or {}]
        return bool(answers[0]) or _status(new)["situation"] == "in_use"

    until(f"{new.name} moves in", has_moved_in)
    receipt: str | None = answers[0].get("receipt")
    return receipt


def _step(phone: Phone, draw: random.Random, *words: str) -> Any:
    for _ in range(draw.randint(0, KILLS_MAX)):
        phone.interrupt(draw.uniform(*KILL_AFTER_S), "move", *words)
    return phone.insist("move", *words, event=EVENT)


def _status(phone: Phone) -> Any:
    return phone.insist("status", event=EVENT)


def _journals(status: Entry) -> dict[str, Entry]:
    return {one["journal"]: one for one in (status["own"], *status["held"]) if one}
