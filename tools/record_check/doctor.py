"""Lies that the checker must catch."""

from __future__ import annotations

import copy
from collections.abc import Callable
from itertools import pairwise

from .checker import Checker
from .claim_lies import claim_lies
from .common import PHONE_MIB_MAX, Entry, Lies
from .hot_lies import hot_lies
from .scene_checks import claims


def doctor(events: list[Entry], only: list[str]) -> list[str]:
    """Plants one lie at a time in a record, and returns those that the checker missed.

    `only` names the rules to try, unless it is empty.
    """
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

    def reorder(es: list[Entry]) -> None:
        """On a device that was not its owner's only one in that calm."""
        views = calls(
            es, "list", lambda c: "calm" in c and (c["ctx"], c["scope"]) == ("", "history")
        )
        views = [b for a, b in pairwise(views) if (a["I"], a["calm"]) == (b["I"], b["calm"])]
        max(views[-1]["out"].values(), key=len).reverse()

    lies: Lies = [
        ("recovery", lambda es: last(es, "history")["out"].clear()),
        ("recovery", lambda es: last(es, "settled")["out"].clear()),
        ("lost", lambda es: late(es, "settled")["out"].clear()),
        (
            "view went back",
            lambda es: [
                v.__setitem__(2, "p") for vs in late(es, "history")["out"].values() for v in vs
            ],
        ),
        ("replicas differ", reorder),
        (
            "phantom",
            lambda es: late(es, "settled")["out"].update(zzz=[["f" * 12, 1, "a", "a1", 0]]),
        ),
        ("wrong bytes", lambda es: calls(es, "get")[-1]["out"].update(sum="0")),
        (
            "two commits",
            lambda es: calls(es, "chain", lambda c: c["out"])[-1]["out"][0].__setitem__(1, "0"),
        ),
        (
            "epoch went back",
            lambda es: again(es, owns(es, "active")[-1])["out"]["own"].update(epoch=-1),
        ),
        (
            "conflict",
            lambda es: calls(es, "put", lambda c: "had" in c)[0].update(had=["1"], served=False),
        ),
        ("refused save shows", refuse),
        ("refused save shows", lambda es: refuse(es, rc=1)),
        ("exit code", lambda es: calls(es, "get")[0].update(rc=8, out=None)),
        (
            "acknowledged early",
            lambda es: calls(es, "put", lambda c: c["I"] == "A")[0]["out"].update(
                state="acknowledged"
            ),
        ),
        ("partial recovery", lambda es: [c.pop("who", 0) for c in calls(es, "approve")]),
        (
            "health",
            lambda es: calls(es, "health", lambda c: c["out"]["recoverable"])[-1].update(day=9999),
        ),
        ("memory", lambda es: next(e for e in es if e["e"] == "memory").update(mib=999)),
    ]

    def again(es: list[Entry], c: Entry) -> Entry:
        """Adds a copy of a call, as if it had been made again at the end, and gives its answer."""
        t = es[-1]["t"] + 1
        es.append(copy.deepcopy(c) | {"t0": t, "t": t})
        return es[-1]

    def owns(es: list[Entry], phase: str) -> list[Entry]:
        return calls(es, "status", lambda c: (own := c["out"]["own"]) and own["phase"] == phase)

    def pose(es: list[Entry], was: str, phase: str) -> None:
        again(es, owns(es, was)[-1])["out"]["own"].update(phase=phase)

    def archive(es: list[Entry]) -> Entry:
        """The largest listing that a recovered phone gave of its archive."""
        heirs = {e["n"] for e in es if e["e"] == "recovered"}
        lists = calls(es, "list", lambda c: c["n"] in heirs and c["ctx"] == "b")
        return max(lists, key=lambda c: len(c["out"]))

    def drop_archived_key(es: list[Entry]) -> None:
        listed = archive(es)["out"]
        for key in [key for key in listed if "/" in key][::100]:
            del listed[key]

    def of(es: list[Entry], kind: str) -> list[Entry]:
        return [e for e in es if e["e"] == kind]

    def expected(es: list[Entry], what: str) -> Entry:
        return next(e for e in of(es, "expected") if what in e["what"])

    def catch_up_early(es: list[Entry]) -> None:
        record = Checker(es)
        claim = next(x for x in claims(record.of, record.calls) if x.before["facts"] < x.owed)
        claim.after["facts"] = claim.owed - 1

    def carry_yeses_over(es: list[Entry]) -> None:
        for c in calls(es, "requests"):
            for q in c["out"].get("requests", []):
                q["approvals"] += 2

    def acknowledge_in_the_crowd(es: list[Entry]) -> None:
        calls(es, "status", lambda c: c.get("crowd"))[-1]["out"]["own"]["facts"] += 1

    def swell_in_the_crowd(es: list[Entry]) -> None:
        next(e for e in of(es, "memory") if e["n"] == "crowd0").update(mib=PHONE_MIB_MAX + 1)

    def show_deleted(es: list[Entry]) -> None:
        name = owns(es, "deleted")[0]["n"]
        again(es, calls(es, "list", lambda c: c["n"] == name and c["out"])[0])

    def copy_a_save(es: list[Entry]) -> None:
        view = again(es, late(es, "settled"))
        version = next(v for versions in view["out"].values() for v in versions)
        version[0], version[3] = "c" * 12, "nobody"

    def cut_off(es: list[Entry]) -> None:
        c = calls(es, "sync", lambda c: c["out"]["got"])[-1]
        cut = {"e": "fault", "kind": "cut", "all": True, "mode": "hole", "n": c["n"]}
        es.append(cut | {"t": c["t0"] - 0.1, "day": c["day"]})

    lies += [("caught up", cut_off)] * ("listen" not in events[0]["has"])
    lies += [
        ("saved again", copy_a_save),
        ("two recoveries won", lambda es: es.append(of(es, "recovered")[-1])),
        (
            "chain went back",
            lambda es: again(es, calls(es, "chain", lambda c: c["out"])[-1])["out"].pop(),
        ),
        ("draft again", lambda es: pose(es, "active", "draft")),
        (
            "deleted early",
            lambda es: owns(es, "active")[0]["out"]["own"].update(phase="deleted"),
        ),
    ]
    lies += claim_lies(events[0]["has"]) + hot_lies(events[0]["has"])
    if of(events, "moved"):
        lies += [
            (
                "R19 move",
                lambda es: [e["after"].update(own=None, held=[]) for e in of(es, "moved")],
            ),
            ("R19 move", lambda es: next(e for e in es if e.get("forbidden")).update(rc=5)),
        ]
    by_feature: dict[str, Lies] = {
        "phases": [
            ("active after removal", lambda es: pose(es, "removed", "active")),
            (
                "view went back",
                lambda es: again(
                    es,
                    calls(es, "list", lambda c: c["I"] == "traveller" and c["scope"] == "history")[
                        -1
                    ],
                )["out"].clear(),
            ),
            ("refusal", lambda es: expected(es, "names the winner").update(got=False)),
            ("not tried", lambda es: es.remove(of(es, "put_back")[-1])),
        ],
        "archive": [
            ("recovery", drop_archived_key),
            ("listing", lambda es: (c := archive(es)).update(out=dict(reversed(c["out"].items())))),
            ("listing", lambda es: archive(es).update(prefix="ab/")),
            (
                "export",
                lambda es: calls(es, "export", lambda c: c["prefix"] and c["out"]["files"])[-1][
                    "out"
                ]["files"].popitem(),
            ),
        ],
        "consent": [
            ("yeses", carry_yeses_over),
            ("consent", lambda es: expected(es, "the deal is open").update(got=False)),
        ],
        "turns": [("one wake each", lambda es: expected(es, "pending facts").update(got=1))],
        "regret": [("deleted value shows", show_deleted)],
        "upgrade": [
            ("upgrade", lambda es: expected(es, " shows")["got"][-1].clear()),
            ("upgrade", lambda es: expected(es, "what is restored")["got"].popitem()),
        ],
        "slow": [
            ("caught up in a rush", catch_up_early),
            ("acknowledged by too few", acknowledge_in_the_crowd),
            ("memory", swell_in_the_crowd),
        ],
    }
    lies += [lie for feature in events[0]["has"] for lie in by_feature.get(feature, [])]
    missed = []
    for rule, lie in (it for it in lies if not only or it[0] in only):
        try:
            lie(lied := copy.deepcopy(events))
        except (LookupError, StopIteration):
            print("MISSED", rule, "(the record has no call to change: run for longer)", flush=True)
            missed.append(rule)
            continue
        caught = rule in {text.split(":")[0] for text in Checker(lied).run()} - base
        print("caught" if caught else "MISSED", rule, flush=True)
        missed += [rule] * (not caught)
    return missed
