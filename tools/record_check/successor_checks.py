"""What a successor shows once all devices have joined it (R20). Copies are new facts, so a key and a size name a value."""

from __future__ import annotations

from typing import TYPE_CHECKING

from .looks import Look
from .scene_checks import where

if TYPE_CHECKING:
    from .checker import Checker


def check(record: Checker) -> None:
    last = [it for it in record.looks.all if "successor" in it.call and "level" in it.call]
    for look in last:
        record.counts["successors"] += 1
        if look.views["latest"]["out"] != last[0].views["latest"]["out"]:
            record.bad("replicas differ", f"{where(look.call)} and {where(last[0].call)}")
        for key in record.looks.keys:
            check_key(record, look, key)


def check_key(record: Checker, look: Look, key: str) -> None:
    writes = record.looks.writes_of(look, key)

    def sizes_before_writes(scope: str) -> set[int]:
        return {v[1] for w in writes for v in record.looks.before[w].versions(scope, key)}

    shown = [v[1] for v in look.versions("latest", key) if v[2] != "o"]
    orphans = {v[1] for v in look.versions("history", key) if v[2] == "o"}
    text = f"{where(look.call)} has {key} of {shown} B, and orphans of {sorted(orphans)} B"
    saved = {w.size for w in writes if w.size is not None}
    if len(set(shown)) < len(shown) or not saved >= set(shown):
        record.bad("successor has a surplus value", text, key)
    if replaced := set(shown) & sizes_before_writes("latest"):
        record.bad("successor shows a replaced value", f"{text}: {replaced} had gone", key)
    if lacking := saved - sizes_before_writes("history") - set(shown) - orphans:
        record.bad("successor lacks a value", f"{text}: nothing has replaced {lacking}", key)
