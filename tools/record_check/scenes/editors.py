"""Three devices that edit, rename and swap three keys, mostly on metered links.

Each phone is offline but for its wakes, and a device looks at everything after each step. So the record has exactly what each write saw.
"""

from __future__ import annotations

import itertools
import random
import signal
from collections.abc import Sequence
from contextlib import nullcontext
from typing import Any

from ..common import HOT, LARGE_BYTES, SCOPES, Entry, repeating, until, value_of
from ..nodes import Phone
from ..world import World
from .person import THRESHOLD, Person, journal

KEYS = ("a", "b", "c")
ANY_EDIT = ("note", "note", "film", "film", "delete", "batch", "move", "move", "move", "swap")
# A key's new size, or None for a delete.
Edits = dict[str, int | None]


class Editors(Person):
    def __init__(self, w: World, name: str, may_move_back: bool) -> None:
        """Unless a value may move back to an earlier key, a key and a size name one write."""
        super().__init__(w, name)
        # Its own draws, so that a seed plays the same steps however long the calms have taken.
        self.r = random.Random(f"{name} {w.events[0]['seed']}")
        self.may_move_back, self.looks, self.used = may_move_back, itertools.count(), set[int]()
        self.is_rough = "sites" in w.has
        self.shown: dict[Phone, Entry | None] = {}
        self.tokens: dict[Phone, str] = {}
        self.notes: Entry = {}  # They go with each view.

    def set_up(self) -> None:
        self.found()
        self.devices.append(third := self.new_phone())
        self.add_device(third)
        self.guardians = self.seated()
        self.await_copies(*self.devices, *self.guardians)
        for p in self.phones:
            p.stop(signal.SIGTERM)
        self.w.calm(may_go_direct=False)
        for p in self.devices:
            self.look_at_all(p)

    def look_at_all(self, p: Phone, **notes: Any) -> None:
        """The views lie between a token and the next look's call of `changes`."""
        notes |= self.notes | {"look": next(self.looks)}
        page = p.call("changes", since=[])["out"]
        views = {scope: self.w.view(p, HOT, scope, **notes)["out"] for scope in SCOPES}
        if since := self.tokens.get(p):
            p.call("changes", since, since=[since])
        self.tokens[p] = page and page["token"]
        self.shown[p] = None if None in views.values() else views["latest"]
        if not self.notes and (keys := sorted(self.shown[p] or ())):
            key = keys[notes["look"] % len(keys)]
            p.call("get", key, "-c", HOT, ctx=HOT, key=key)

    def wake(self, p: Phone, is_metered: bool, at_most: str = "20s") -> None:
        if is_metered:  # Only `serve` can be told so.
            p.serve(metered=True)
        p.call("sync", "--at-most", at_most, limit="30s")
        p.stop(signal.SIGTERM)

    def wake_guardians(self, count: int, is_metered: bool) -> None:
        awake = self.r.sample(self.guardians, min(count, len(self.guardians)))
        list(self.w.pool.map(lambda g: self.wake(g, is_metered), awake))

    def wake_device(self, p: Phone, is_metered: bool) -> None:
        is_short = self.r.random() < 0.2 and self.is_rough
        self.wake(p, is_metered, "40ms" if is_short else "20s")
        self.look_at_all(p)

    def storm(self, steps: int) -> None:
        r = self.r
        with repeating(self.w.sites.shake) if self.is_rough else nullcontext():
            for _ in range(steps):
                p, x, is_metered = r.choice(self.devices), r.random(), r.random() < 0.7
                if x < 0.45:
                    self.edit(p, r.choice(KEYS), ANY_EDIT)
                elif x < 0.85:
                    self.wake_device(p, is_metered and r.random() < 0.7)
                else:
                    self.wake_guardians(r.choice([THRESHOLD - 1, THRESHOLD, THRESHOLD]), is_metered)

    def race(self) -> None:
        """An acknowledged large value is moved, and notes under its old name are acknowledged first.

        A storm hardly ever draws that order.
        """
        r, key = self.r, self.r.choice(KEYS)
        mover, other = r.choice(self.devices), r.choice(self.devices)
        self.edit(mover, key, ["film"])
        self.spread(mover, is_metered=False)
        if r.random() < 0.4:
            self.edit(mover, key, ["film"])
        self.edit(mover, key, ["move", "move", "move", "swap"])
        self.wake_device(mover, is_metered=False)
        self.wake_device(other, is_metered=r.random() < 0.2)
        for _ in range(r.randint(1, 3)):
            self.edit(other, key, ["note", "note", "delete", "move", "batch"])
        self.spread(other, is_metered=True)

    def spread(self, p: Phone, is_metered: bool) -> None:
        self.wake(p, is_metered)
        self.wake_guardians(THRESHOLD, is_metered)
        for device in self.devices:
            self.wake_device(device, is_metered)

    def new_size(self, r: random.Random, is_large: bool) -> int:
        least = r.randrange(1, 300) + LARGE_BYTES * is_large
        self.used.add(size := next(s for s in itertools.count(least) if s not in self.used))
        return size

    def edit(self, p: Phone, one: str, kinds: Sequence[str]) -> None:
        """Makes an edit of one of those kinds, or saves a note if none fits what the device shows."""
        # How often it draws depends on the view, which must not shift later steps.
        r = random.Random(self.r.random())
        if (shown := self.shown[p]) is None:
            return
        sizes = {key: versions[0][1] for key, versions in shown.items()}
        other, note = r.choice([key for key in KEYS if key != one]), self.new_size(r, False)
        drafts: dict[str, Edits] = {
            "note": {one: note},
            "film": {one: self.new_size(r, True)},
            "delete": {one: None},
            "batch": {other: self.new_size(r, r.random() < 0.5), one: r.choice([None, note])},
        }
        if one in sizes:
            drafts["move"] = {other: sizes[one], one: None}
        else:
            del drafts["delete"]
        if len({sizes.get(one), sizes.get(other)} - {None}) == 2:
            drafts["swap"] = {other: sizes[one], one: sizes[other]}
        fitting = [drafts[kind] for kind in kinds if kind in drafts and self.may_save(drafts[kind])]
        edits = r.choice(fitting or [drafts["note"]])
        for key, size in edits.items():
            self.sizes[HOT, key].add(size)
        if len(edits) == 1:
            self.write(p, one, edits[one])
        elif edits == drafts.get("move") and len(shown[one]) == 1 and other not in shown:
            p.call(
                "rename", one, other, "-c", HOT, ctx=HOT, edits=edits, size=sizes[one], must=True
            )
        else:
            self.w.save_batch(p, HOT, edits, must=True)
        self.look_at_all(p)

    def may_save(self, edits: Edits) -> bool:
        is_back = any(size and size in self.sizes[HOT, key] for key, size in edits.items())
        return self.may_move_back or not is_back

    def write(self, p: Phone, key: str, size: int | None) -> None:
        data = b"" if size is None else value_of(self.name, HOT, key, size)
        word = "delete" if size is None else "put"
        p.call(word, key, "-c", HOT, data=data, ctx=HOT, key=key, size=size, must=True)

    def settle(self, name: str) -> None:
        """Until each device has all of the journal of that name, and all of it is acknowledged."""

        def is_level() -> bool:
            for p in self.devices:
                self.wake(p, is_metered=False)
            self.wake_guardians(len(self.guardians), is_metered=False)
            found = [journal(p) for p in self.devices]
            parts = ("I", "phase", "pending_facts", "facts")
            wanted = [name, "active", 0, found[0].get("facts")]
            return all([it.get(part) for part in parts] == wanted for it in found)

        until(self.w, f"all of {name} is acknowledged", lambda: is_level() and is_level())
        mark = self.w.now()
        for p in self.devices:
            self.look_at_all(p, level=mark, **{"calm": mark} if not self.notes else {})
