"""Lies that the checker must catch."""

from __future__ import annotations

import copy
from collections.abc import Callable

from .checker import Checker
from .common import (
    Entry,
)


def doctor(events: list[Entry]) -> list[str]:
    """Plants one lie at a time in a record, and returns those that the checker missed."""
    base = {text.split(":")[0] for text in Checker(events).run()}

    def calls(es: list[Entry], word: str, test: Callable[[Entry], object] = bool) -> list[Entry]:
        return [
            c for c in es if c["e"] == "call" and c["a"][0] == word and c["rc"] == 0 and test(c)
        ]

    def late(es: list[Entry], scope: str) -> Entry:
        return calls(
            es,
            "list",
            lambda c: c["scope"] == scope and "calm" in c and c["ctx"] == "" and c["out"],
        )[-1]

    def last(es: list[Entry], scope: str) -> Entry:
        winner = [e["n"] for e in es if e["e"] == "recovered"][-1]
        return calls(
            es, "list", lambda c: c["n"] == winner and c["scope"] == scope and c["ctx"] == ""
        )[-1]

    def refuse(es: list[Entry], rc: int = 6) -> None:
        for c in calls(es, "put", lambda c: "--wait" not in c["a"])[:50]:
            c.update(rc=rc, out=None, err='{"error":{"kind"')

    lies: list[tuple[str, Callable[[list[Entry]], object]]] = [
        ("P4 recovery", lambda es: last(es, "history")["out"].clear()),
        ("P4 recovery", lambda es: last(es, "settled")["out"].clear()),
        ("P1 lost", lambda es: late(es, "settled")["out"].clear()),
        (
            "P20 view went back",
            lambda es: [
                v.__setitem__(2, "p") for vs in late(es, "history")["out"].values() for v in vs
            ],
        ),
        (
            "P2 replicas differ",
            lambda es: max(late(es, "history")["out"].values(), key=len).reverse(),
        ),
        (
            "P2 phantom",
            lambda es: late(es, "settled")["out"].update(zzz=[["f" * 12, 1, "a", "a1", 0]]),
        ),
        ("P24 wrong bytes", lambda es: calls(es, "get")[-1]["out"].update(sum="0")),
        (
            "P3 two commits",
            lambda es: calls(es, "chain", lambda c: c["out"])[-1]["out"][0].__setitem__(1, "0"),
        ),
        (
            "P20 epoch went back",
            lambda es: calls(es, "status", lambda c: c["out"]["own"] and c["out"]["own"]["epoch"])[
                -1
            ]["out"]["own"].update(epoch=0),
        ),
        (
            "P99 conflict",
            lambda es: calls(es, "put", lambda c: c.get("had") and not c["served"])[0].update(
                had=["1"]
            ),
        ),
        ("P99/P101 refused save shows", refuse),
        ("P99/P101 refused save shows", lambda es: refuse(es, rc=1)),
        ("P83 exit code", lambda es: calls(es, "get")[0].update(rc=8, out=None)),
        (
            "P11 acknowledged early",
            lambda es: calls(es, "put")[0]["out"].update(state="acknowledged"),
        ),
        ("P38 partial recovery", lambda es: [c.pop("who", 0) for c in calls(es, "approve")]),
        (
            "P43 health",
            lambda es: calls(es, "health", lambda c: c["out"]["recoverable"])[-1].update(day=9999),
        ),
        ("P45 memory", lambda es: next(e for e in es if e["e"] == "memory").update(mib=999)),
    ]
    missed = []
    for rule, lie in lies:
        lie(lied := copy.deepcopy(events))
        caught = rule in {text.split(":")[0] for text in Checker(lied).run()} - base
        print("caught" if caught else "MISSED", rule, flush=True)
        missed += [rule] * (not caught)
    return missed
