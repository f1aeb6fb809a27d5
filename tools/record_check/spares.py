"""When a value may show though a later write of its key has held it (R5).

A write spares a value that did not show to it because a batch had deleted or moved that. A view that lacks the batch then shows it.
"""

from __future__ import annotations

import math
from collections import defaultdict
from typing import TYPE_CHECKING

from .common import HOT, Entry

if TYPE_CHECKING:
    from .checker import Checker, Write


def vacates(record: Checker, w: Write) -> bool:
    """Whether `w` is a batch's delete, or a put whose batch saves the key's value under another key."""
    if w.size is None:
        return w.is_batched
    sizes = {record.facts[fact].size for fact in w.shown if fact in record.facts}
    return w.key[1] == HOT and any(it.size in sizes for it in w.batch if it is not w)


class Spares:
    def __init__(self, record: Checker) -> None:
        self.record = record
        # When each phone had first shown a put of each batch, by the put's state.
        self.first_s: defaultdict[tuple[str, Write, str], float] = defaultdict(lambda: math.inf)
        for view in record.views:
            for v in (v for versions in view["out"].values() for v in versions):
                if (w := record.facts.get(v[0])) and w.is_batched:
                    it = view["n"], w.batch[0], v[2]
                    self.first_s[it] = min(self.first_s[it], view["t"])

    def surely_has(self, view: Entry, w: Write) -> bool:
        """Whether the batch of `w` counts in that view."""

        def has_shown(state: str) -> bool:
            shown_s = self.first_s[view["n"], w.batch[0], state]
            return bool(shown_s < view["t0"] or shown_s == view["t"])

        if has_shown("a") or ("calm" in view and w.acked and w.acked < view["t0"]):
            return True
        if any(self.record.shaken(n, w.t0, view["t"]) for n in (w.n, view["n"])):
            return False
        # If its call has failed, the view has it or it was never saved. Neither spares a value.
        if "calm" in view:
            return True
        is_own = w.n == view["n"] and w.t1 < view["t0"]
        return w.call["rc"] == 0 and view["scope"] == "latest" and (is_own or has_shown("p"))

    def allows(self, view: Entry, w: Write, fact: str) -> bool:
        """Whether `view` may show that value, where it does, though `w` has held it."""
        value = self.record.facts.get(fact)
        order = [v[0] for v in view["out"][w.key[2]] if v[2] != "o"]
        is_first = fact in order and w.fact in order and order.index(fact) < order.index(w.fact)
        if not value or fact in w.shown or is_first:
            return False
        is_spared = any(
            it is not w
            and value.t0 < it.t1
            and it.t0 < w.t1
            and vacates(self.record, it)
            and not self.surely_has(view, it)
            for it in self.record.writes[w.key]
        )
        self.record.counts["spared"] += is_spared
        return is_spared
