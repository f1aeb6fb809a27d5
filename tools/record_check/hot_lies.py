"""A lie for each check of hot keys, spared values and successors."""

from __future__ import annotations

import copy
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from .checker import Checker, Write
from .claim_lies import Record, calls
from .common import Lies
from .looks import Look
from .spares import vacates

Versions = list[list[Any]]


def gathered(es: Record) -> Checker:
    (record := Checker(es)).gather()
    return record


def keys_in_looks(record: Checker) -> Iterator[tuple[Look, str, list[Write]]]:
    for look in (it for it in record.looks.all if "successor" not in it.call):
        for key in record.looks.keys:
            yield look, key, record.looks.writes_of(look, key)


def first_list(es: Record, scope: str, test: Callable[[Versions], object]) -> Versions:
    """The first key of a look whose versions pass the test."""
    views = (it.views[scope]["out"] for it in gathered(es).looks.all)
    found: Iterator[Versions] = (it for view in views for it in view.values() if test(it))
    return next(found)


def spared(record: Checker) -> Iterator[tuple[Look, Write, list[Any]]]:
    """Each settled view of a write, with a value beside it that it has spared."""
    for look, key, writes in keys_in_looks(record):
        for w in (w for w in writes if w.fact in look.facts("settled", key)):
            yield from ((look, w, v) for v in look.versions("settled", key) if v[0] in w.must)


def drop_spared(es: Record) -> None:
    look, w, version = next(spared(gathered(es)))
    look.views["settled"]["out"][w.key[2]].remove(version)


def prefer_spared(es: Record) -> None:
    look, w, _ = next(spared(gathered(es)))
    look.views["settled"]["out"][w.key[2]].reverse()


def show_spared_with_its_batch(es: Record) -> None:
    """In the latest view of the device that has made the write, and so had the batch."""
    look, w, version = next(
        (look, w, v)
        for look, w, v in spared(gathered(es))
        if look.call["n"] == w.n and w.fact in look.facts("latest", w.key[2])
    )
    look.views["latest"]["out"][w.key[2]].append(version)


def spare_what_showed(es: Record) -> None:
    _, w, version = next(spared(record := gathered(es)))
    record.looks.before[w].views["latest"]["out"].setdefault(w.key[2], []).append(version)


def keep_the_old_name(es: Record) -> None:
    """A settled batch leaves the value under both."""
    record = gathered(es)
    look, key, version = next(
        (look, key, v)
        for look, key, writes in keys_in_looks(record)
        for w in writes
        if w.size is None and vacates(record, w) and look.state_of(w) == "a"
        for v in look.versions("history", key)
        if v[0] in w.shown and v[2] == "a" and not look.facts("settled", key)
    )
    look.views["settled"]["out"][key] = [version]


def hide_the_first_value(es: Record) -> None:
    first_list(es, "latest", bool).clear()


def swap_two_values(es: Record) -> None:
    """In the second of two views that have them."""
    pair = first_list(es, "settled", lambda it: len(it) > 1)
    first_list(es, "settled", lambda it: it == pair and it is not pair).reverse()


def lead_with_a_replaced_value(es: Record) -> None:
    looks = keys_in_looks(gathered(es))
    look, key, _ = next(
        it
        for it in looks
        if 0 < len(it[0].facts("latest", it[1])) < len(it[0].facts("history", it[1]))
    )
    history = look.views["history"]["out"][key]
    history.insert(0, history.pop())


def reverse_the_replaced(es: Record) -> None:
    for look, key, _ in keys_in_looks(gathered(es)):
        history, count = look.call["out"].get(key, []), len(look.facts("latest", key))
        history[count:] = history[count:][::-1]


def leave_pending_deletes_out(es: Record) -> None:
    for view in (it.views["pending"] for it in gathered(es).looks.all):
        view["out"] = {key: versions for key, versions in view["out"].items() if versions}


def list_an_acknowledged_key(es: Record) -> None:
    next(it for it in gathered(es).looks.all if "calm" in it.call).views["pending"]["out"]["a"] = []


def keep_more_than_the_batch(es: Record) -> None:
    """A device keeps the orphan of one batch, and shows a copy of another save."""
    record = gathered(es)
    kept = next(w for w in record.looks.writes if w.is_batched and w.size is not None)
    look = next(it for it in record.looks.all if "calm" in it.call)
    key, version = next(
        (key, v)
        for key, versions in look.call["out"].items()
        for v in versions
        if key != kept.key[2] and not record.facts[v[0]].is_batched
    )
    asked = {"a": ["orphans", kept.key[2], "--keep"], "key": kept.key[2], "orphaned": [kept.size]}
    es.append(copy.deepcopy(kept.call) | asked | {"n": "keeper", "out": {}})
    del es[-1]["edits"]
    look.call["out"][key].append(["c" * 12, version[1], "a", "keeper", 0])


def change_the_successor(change: Callable[[Versions, Versions], object], es: Record) -> None:
    """On every device. `change` gets a key's values and those of an earlier view of it."""
    views = [c for c in calls(es, "list") if "successor" in c and c["scope"] == "latest"]
    last = [c["out"] for c in views if "level" in c]
    key, earlier = next(
        (key, versions)
        for c in views
        for key, versions in c["out"].items()
        if key in last[0] and versions[0][1] not in [v[1] for v in last[0][key]]
    )
    for view in last:
        change(view[key], earlier)


def hot_lies(has: list[str]) -> Lies:
    by_feature: dict[str, Lies] = {
        "hot_keys": [
            ("under neither name", drop_spared),
            ("value hidden", hide_the_first_value),
            ("replaced value shows", prefer_spared),
            ("replaced value shows", show_spared_with_its_batch),
            ("replaced value shows", spare_what_showed),
            ("view went back", keep_the_old_name),
            ("order of values", swap_two_values),
            ("order of the history", lead_with_a_replaced_value),
            ("order of the history", reverse_the_replaced),
            ("pending keys", leave_pending_deletes_out),
            ("pending keys", list_an_acknowledged_key),
            ("saved again", keep_more_than_the_batch),
        ],
        "successor": [
            (rule, partial(change_the_successor, change))
            for rule, change in (
                ("successor has a surplus value", lambda now, _: now.append(now[0])),
                (
                    "successor shows a replaced value",
                    lambda now, old: now.append([*old[0][:2], "a"]),
                ),
                ("successor lacks a value", lambda now, _: now.clear()),
            )
        ],
    }
    return [lie for feature in has for lie in by_feature.get(feature, [])]
