"""The looks of devices that edit hot keys, and what each of their writes saw."""

from __future__ import annotations

from collections import defaultdict
from typing import TYPE_CHECKING, Any, NamedTuple

from .common import HOT, SCOPES, Entry

if TYPE_CHECKING:
    from .checker import Checker, Write


class Look(NamedTuple):
    """A device's views in each scope, between which nothing has changed."""

    views: dict[str, Entry]

    @property
    def call(self) -> Entry:
        return self.views["history"]

    def versions(self, scope: str, key: str) -> list[list[Any]]:
        return list(self.views[scope]["out"].get(key, []))

    def facts(self, scope: str, key: str) -> list[str]:
        return [v[0] for v in self.versions(scope, key)]

    def state_of(self, w: Write) -> str | None:
        """A batch's delete has that of its puts. No read tells that of a plain delete."""
        states = (
            v[2] for it in w.batch for v in self.versions("history", it.key[2]) if v[0] == it.fact
        )
        return next(states, None)


class Looks:
    def __init__(self, record: Checker) -> None:
        views: defaultdict[object, dict[str, Entry]] = defaultdict(dict)
        for c in record.calls["list"]:
            if "look" in c and c["rc"] == 0:
                views[c["look"], c["I"]][c["scope"]] = c
        self.all = [Look(it) for it in views.values() if len(it) == len(SCOPES)]
        self.writes = sorted(
            (
                w
                for key, writes in record.writes.items()
                if key[1] == HOT
                for w in writes
                if w.saved
            ),
            key=lambda w: w.t0,
        )
        self.keys = sorted({w.key[2] for w in self.writes})
        self.before = {
            w: [it for it in self.all if it.call["n"] == w.n and it.call["t"] < w.t0][-1]
            for w in self.writes
        }
        for w, look in self.before.items():
            w.shown = set(look.facts("latest", w.key[2]))
            w.must = set(look.facts("history", w.key[2]))
            w.may = w.must

    def writes_of(self, look: Look, key: str) -> list[Write]:
        """Those that any device had made by then."""
        return [
            w for w in self.writes if w.key == (look.call["I"], HOT, key) and w.t1 < look.call["t0"]
        ]
