"""The checks that need exact looks: why a value is hidden, the order of values, and what is pending."""

from __future__ import annotations

import math
from itertools import combinations
from typing import TYPE_CHECKING

from .common import LARGE_BYTES
from .looks import Look
from .scene_checks import where
from .spares import vacates

if TYPE_CHECKING:
    from .checker import Checker, Write

# A write spares this many small values whose batches are settled.
SETTLED_SPARES_MAX = 8


class HotChecks:
    def __init__(self, record: Checker) -> None:
        self.record, self.looks = record, record.looks
        self.left_s = {w: self.next_wake_s(w) for w in self.looks.writes}
        self.ends: dict[Write, set[str]] = {}
        self.orders: dict[frozenset[str], tuple[str, str]] = {}

    def run(self) -> None:
        for w in self.looks.writes:
            self.ends[w] = self.may_end(w)
        for look in (it for it in self.looks.all if "successor" not in it.call):
            self.record.counts["looks"] += 1
            for key in self.looks.keys:
                writes = self.looks.writes_of(look, key)
                for check in (self.hidden, self.order, self.history, self.pending):
                    check(look, key, writes)

    def next_wake_s(self, w: Write) -> float:
        return min((float(a) for a, _, _ in self.record.online[w.n] if a > w.t0), default=math.inf)

    def may_count(self, look: Look, scope: str, w: Write) -> bool:
        """Whether that view may have the write."""
        if w.size is not None or w.is_batched:
            return look.state_of(w) in (("a",) if scope == "settled" else ("a", "p"))
        return self.left_s[w] < look.call["t0"] or (scope, w.n) == ("latest", look.call["n"])

    def may_end(self, w: Write) -> set[str]:
        """What it holds, and what its own or settled writes end, but for what it must spare (R5)."""
        look, ended, spared = self.looks.before[w], set(w.must), set[str]()
        for it in self.looks.writes_of(look, w.key[2]):
            if it.n == w.n or self.may_count(look, "settled", it):
                ended |= self.ends[it]
            if vacates(self.record, it) and (state := look.state_of(it)):
                has_room = state == "p" or len(w.must) <= SETTLED_SPARES_MAX
                spared |= {fact for fact in it.must if has_room or self.is_large(fact)}
        return ended - (spared - w.shown)

    def is_large(self, fact: str) -> bool:
        value = self.record.facts.get(fact)
        return bool(value and (value.size or 0) > LARGE_BYTES)

    def hidden(self, look: Look, key: str, writes: list[Write]) -> None:
        """A value goes only through a write of that view. So a renamed one stays until its new name has come."""
        moved = {fact for w in writes if vacates(self.record, w) for fact in w.must}
        for scope, states in (("settled", "a"), ("latest", "ap")):
            ended = {
                fact for w in writes if self.may_count(look, scope, w) for fact in self.ends[w]
            }
            held = {v[0] for v in look.versions("history", key) if v[2] in states}
            for fact in held - set(look.facts(scope, key)) - ended:
                text = f"the {scope} view of {where(look.call)} hides {self.record.facts.get(fact)}"
                self.record.bad(
                    "under neither name" if fact in moved else "value hidden", text, fact
                )
            self.record.counts["moved_values"] += len(moved & set(look.facts(scope, key)))

    def order(self, look: Look, key: str, _: list[Write]) -> None:
        for pair in combinations(look.facts("settled", key), 2):
            if self.orders.setdefault(frozenset(pair), pair) != pair:
                self.record.bad("order of values", f"{where(look.call)} has {key} as {pair}", pair)

    def history(self, look: Look, key: str, writes: list[Write]) -> None:
        """First come the current values, and then each replaced one before those that it replaced."""
        current, history = look.facts("latest", key), look.facts("history", key)
        earlier = history[len(current) :]
        if set(history[: len(current)]) != set(current):
            text = f"{where(look.call)} has {key} as {current}, and its history as {history}"
            self.record.bad("order of the history", text, (look.call["I"], key))
        for w in (w for w in writes if w.fact in earlier):
            for fact in w.shown & set(earlier[: earlier.index(w.fact)]):
                text = f"{where(look.call)} has {self.record.facts.get(fact)} before {w}, which replaced it"
                self.record.bad("order of the history", text, fact)

    def pending(self, look: Look, key: str, writes: list[Write]) -> None:
        """A key is listed if its scopes differ, and only if one of its writes may be pending."""
        is_listed = key in look.views["pending"]["out"]
        latest, settled = ([v[:3] for v in look.versions(it, key)] for it in ("latest", "settled"))
        earlier = (it.call for it in self.looks.all if it.call["t"] <= look.call["t"])
        level_s = max(c.get("level", 0) for c in earlier if c["I"] == look.call["I"])
        may_wait = any(
            w.t0 > level_s and self.may_count(look, "latest", w) and look.state_of(w) != "a"
            for w in writes
        )
        self.record.counts["pending_keys"] += is_listed
        if (latest != settled and not is_listed) or (is_listed and not may_wait):
            text = f"{where(look.call)} {'lists' if is_listed else 'leaves out'} {key}: {latest}, settled {settled}"
            self.record.bad("pending keys", text, (look.call["I"], key, is_listed))
