"""The checks. They know only the record."""

from __future__ import annotations

import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from typing import Any

from . import claim_checks, scene_checks, successor_checks
from .common import (
    FIRST_WITH_STRICT_SYNC,
    HARMS,
    PHONE_MIB_MAX,
    RELAY_MIB_MAX,
    Entry,
    Key,
    digest,
    value_of,
)
from .hot_checks import HotChecks
from .looks import Looks
from .spares import Spares

NO_LOGS = "can start no more logs"
# A seat has 32 logs. It starts two, and two more after each harm to its disk.
LOGS_SPENT_HARMS = 16
# What was on its way when a wire was cut still arrives.
CUT_LAG_S = 0.05
CLOSED_WIRES = ("refuse", "hole", "mute", "deaf")


class Write:
    must: set[str]
    may: set[str] | None
    acked: Any
    original: Write | None
    refused: bool

    def __init__(self, call: Entry, key: Key, size: int | None, fact: Any = None) -> None:
        self.call, self.n, self.key, self.size, self.fact = call, call["n"], key, size, fact
        self.t0, self.t1, self.day = call["t0"], call["t"], call["day"]
        self.must, self.may = set(), None  # The facts that it surely replaces, and at most.
        self.shown: set[str] = set()  # Those that surely showed to it, and so are never spared.
        self.batch, self.is_batched = [self], False
        self.acked = self.original = None
        self.saved = call["rc"] == 0
        self.deleted_by = math.inf  # A time from which a delete may have replaced it.

    def __repr__(self) -> str:
        return f"{'delete' if self.size is None else 'put'} {'/'.join(self.key)} ({self.size} B, {self.fact}) on {self.n} at {self.t0}"


def saved_nothing(c: Entry) -> bool:
    """Whether the answer to one put or delete says so."""
    if c["rc"] == 1:
        return not re.search("kinfold orphans|lost data folder", c["err"])
    return c["rc"] in range(2, 8) and not ("--wait" in c["a"] and c["rc"] in (4, 5))


def facts_of(c: Entry) -> list[str]:
    """What a put, a delete or a batch says that it has saved."""
    if c["rc"] != 0:
        return []
    return list(c["out"]["facts"].values()) if "edits" in c else [c["out"]["fact"]]


def room_for(size: int, quota: int) -> int:
    """The quota's last 1/32 takes no value of over 64 KiB (docs/limits.md)."""
    return quota - quota // 32 if size > 64 << 10 else quota


def is_view(c: Entry) -> bool:
    """Whether a listing shows saves of the record. A successor's copies are other facts."""
    return c["scope"] != "pending" and "successor" not in c


def may_save(c: Entry) -> bool:
    return c["a"][0] in ("put", "delete", "apply", "rename", "import") or (
        c["a"][0] == "orphans" and "key" in c
    )


class Checker:
    found: dict[tuple[str, object], str]
    counts: Counter[str]
    dropped: set[Write]
    batches: list[list[Write]]
    writes: defaultdict[Key, list[Write]]
    sized: dict[tuple[Key, int], Write]
    facts: dict[str, Write]

    def __init__(self, events: list[Entry]) -> None:
        self.events, self.found, self.counts = events, {}, Counter()
        self.of, self.calls, self.faults = defaultdict(list), defaultdict(list), defaultdict(list)
        for e in events:
            self.of[e["e"]].append(e)
            if e["e"] == "call":
                self.calls[e["a"][0]].append(e)
            if e["e"] == "fault":
                self.faults[e["n"]].append(e)
        self.batched = self.calls["apply"] + self.calls["rename"]
        self.saves = self.calls["put"] + self.calls["delete"] + self.batched
        self.has = set(self.of["profile"][0]["has"])
        self.calms = [0] + [e["t"] for e in self.of["calm"]]
        self.online = defaultdict(list)
        for e in self.of["call"]:
            if e["a"][0] in ("sync", "wait") or "--wait" in e["a"]:
                self.online[e["n"]].append([e["t0"], e["t"], e["day"]])
        up: dict[str, list[Any]] = {}
        for e in events:
            if e["e"] == "up":
                self.online[e["n"]].append(up.setdefault(e["n"], [e["t"] - 0.1, 1e9, e["day"]]))
            elif e["e"] == "down" and e["n"] in up:
                up.pop(e["n"])[1] = e["t"]
        self.seatings = defaultdict(
            list
        )  # When a phone's seat as a device may have begun to change.
        for e in self.calls["devices"]:
            self.seatings[e["who"]].append(e["t0"])
        for e in self.calls["recover"]:
            for n in (
                {c["n"] for c in self.calls["init"] if c["I"] == e["I"]}
                if "generation" in e
                else ()
            ):
                self.seatings[n].append(e["t0"])

    def bad(self, rule: str, text: str, once: object = None) -> None:
        self.found.setdefault((rule, once or text), f"{rule}: {text}")

    def last_calm(self, t: float) -> float:
        return max(c for c in self.calms if c <= t)

    def faulted(self, n: str, kinds: Collection[str], t0: float, t1: float) -> bool:
        return any(f["kind"] in kinds and t0 <= f["t"] <= t1 for f in self.faults[n])

    def shaken(self, n: str, t0: float, t1: float) -> bool:
        """Whether its pending saves of t0 may be lost or orphans by t1."""
        t0 = self.last_calm(t0)
        return self.faulted(n, HARMS, t0, t1) or any(t0 <= t <= t1 for t in self.seatings[n])

    def gather(self) -> None:
        w: Write | None
        self.writes, self.sized, self.facts, tags = defaultdict(list), {}, {}, {}
        for c in self.calls["put"] + self.calls["delete"] + self.calls["import"]:
            for name, size in c["sizes"].items() if "sizes" in c else [(c["key"], c["size"])]:
                w = Write(
                    c,
                    (c["I"], c["ctx"], name),
                    size,
                    c["out"]["fact"][:12] if c["out"] and "fact" in c["out"] else None,
                )
                w.refused = "sizes" not in c and saved_nothing(c)
                if size is not None:
                    self.sized[w.key, size] = w
                if not w.refused:
                    self.writes[w.key].append(w)
                if w.fact:
                    self.facts[w.fact] = w
                    w.acked = c["t"] if c["out"]["state"] == "acknowledged" else None
                    w.shown = set(c.get("named", ()))
                    w.must = set(w.shown) if not self.shaken_any(c) else set()
                tags[c.get("tag")] = w
        self.batches = [self.gather_batch(c) for c in self.batched]
        for c in self.calls["orphans"]:
            if "key" in c and c["rc"] not in (3, 4, 5, 6, 7):  # It may have made deletes.
                deleted = {w.key for w in self.kept_together(c) if w.size is None}
                for key in deleted | {(c["I"], c["ctx"], c["key"])}:
                    self.writes[key].append(w := Write(c, key, None))
                    w.saved, w.is_batched = False, key in deleted
        self.views = [c for c in self.calls["list"] if c["rc"] == 0 and is_view(c)]
        for c in sorted(
            self.views + [c for c in self.calls["get"] if c["rc"] == 0], key=lambda c: c["t"]
        ):
            shown = c["out"] if c["a"][0] == "list" else {c["key"]: [c["out"]["version"]]}
            for name, versions in shown.items():
                for v in versions:
                    w = self.identify(c, (c["I"], c["ctx"], name), v)
                    if w and v[2] == "a":
                        w.acked = min(w.acked or 1e9, c["t"])
            for versions in [shown.get(c.get("prefix"), [])]:
                if "before" in c and c["before"] in tags:
                    tags[c["before"]].must |= {
                        v[0] for v in versions if v[2] == "a" or (v[2] == "p" and not c["served"])
                    }
                if "shown_to" in c and c["shown_to"] in tags:
                    tags[c["shown_to"]].shown |= {v[0] for v in versions}
                if "after" in c and c["after"] in tags and not self.shaken_keys(c):
                    tags[c["after"]].may = {v[0] for v in versions}
        for c in self.calls["wait"]:
            if c["rc"] == 0:
                for w in self.facts.values():
                    if (
                        w.n == c["n"]
                        and w.saved
                        and not w.original
                        and w.t1 < c["t0"]
                        and (not w.acked or w.acked > c["t"])
                        and not self.shaken(w.n, w.t0, c["t"])
                    ):
                        w.acked = c["t"]
        for batch in self.batches:  # What is owed of one change is owed of all.
            acked = min((w.acked for w in batch if w.acked), default=None)
            for w in batch:
                w.acked = acked
        self.looks, self.spares = Looks(self), Spares(self)

    def gather_batch(self, c: Entry) -> list[Write]:
        batch: list[Write] = []
        for name, size in c["edits"].items():
            # `rename` does not name its delete.
            fact = c["out"] and c["out"]["facts"].get(name, "")[:12] or None
            batch.append(w := Write(c, (c["I"], c["ctx"], name), size, fact))
            w.refused, w.batch, w.is_batched = saved_nothing(c), batch, True
            w.shown = set(c.get("expected", {}).get(name, ()))
            if size is not None:
                self.sized[w.key, size] = w
            if not w.refused:
                self.writes[w.key].append(w)
            if fact:
                self.facts[fact] = w
                w.acked = c["t"] if c["out"]["state"] == "acknowledged" else None
                if "expected" in c and not self.shaken_any(c):
                    w.must = set(c["expected"][name])
        return batch

    def kept_together(self, c: Entry) -> list[Write]:
        """The writes of each batch whose orphan this call may have kept. A phone that is online may have had more than it listed."""
        if "--keep" not in c["a"] or c["rc"] in (3, 4, 5, 6, 7):
            return []
        return [
            it
            for w in self.writes[c["I"], c["ctx"], c["key"]]
            if w.call.get("edits") and w.t0 < c["t"] and (w.size in c["orphaned"] or c["served"])
            for it in w.batch
        ]

    def shaken_any(self, c: Entry) -> bool:
        return any(
            self.last_calm(c["t0"]) <= d["t0"] <= c["t"] and d["I"] == c["I"]
            for d in self.calls["devices"] + self.calls["recover"]
        ) or self.shaken(c["n"], c["t0"], c["t"])

    def shaken_keys(self, c: Entry) -> bool:
        return self.faulted(c["n"], ("flip", "tear"), self.last_calm(c["t0"]), c["t"])

    def identify(self, c: Entry, key: Key, v: list[Any]) -> Write | None:
        w = self.facts.get(v[0])
        if w:
            if (w.key, w.size) != (key, v[1]):
                self.bad("phantom", f"{c['n']} at {c['t']} shows {w} as {key} of {v[1]} B", v[0])
            return w
        first = self.sized.get((key, v[1]))
        if not first or first.t0 > c["t"]:
            self.bad("phantom", f"{c['n']} at {c['t']} shows {key} {v}, which nobody saved", v[0])
            return None
        if first.refused:
            self.bad(
                "refused save shows",
                f"{c['n']} at {c['t']} shows {first}, which exited with {first.call['rc']}: {first.call['err']}",
                v[0],
            )
            return None
        if not first.fact and v[3] in (first.n, None):
            first.fact, w = v[0], first
        else:
            asked = any(
                o["key"] == key[2] or first in self.kept_together(o)
                for o in self.calls["orphans"]
                if o["n"] == v[3] and "key" in o and o["t0"] < c["t"]
            )
            self.counts["kept_orphans"] += asked
            reseated = v[3] == first.n and any(
                a["n"] == v[3] and a["role"] == "device" and a["t0"] < first.t1
                for a in self.calls["accept"]
            )
            if not asked and not (reseated and self.seatings[v[3]]):
                self.bad(
                    "saved again",
                    f"{c['n']} at {c['t']} shows {v}, a copy of {first} that nobody asked for",
                    v[0],
                )
            w = Write(
                {"n": v[3], "t0": first.t0, "t": c["t"], "day": first.day, "rc": None},
                key,
                v[1],
                v[0],
            )
            w.original = first
            self.writes[key].append(w)
        self.facts[v[0]] = w
        return w

    def replacers(self, p: Write, t: float) -> list[Write]:
        return [
            w
            for w in self.writes[p.key]
            if w is not p
            and w.t0 < t
            and w.t1 + (1 if w.call["rc"] is None else 0) > p.t0
            and (w.may is None or p.fact in w.may)
        ]

    def explained(self, p: Write, present: Collection[str], t: float) -> bool:
        """Whether a chain of writes that may have replaced it ends in a delete or a value that shows."""
        if p.deleted_by <= t:
            return True
        seen, todo = {p}, [p]
        while todo:
            for w in self.replacers(todo.pop(), t):
                if w.size is None:
                    p.deleted_by = t
                if w.size is None or w.fact in present:
                    return True
                if w not in seen:
                    seen.add(w)
                    todo.append(w)
        return False

    def may_be_dropped(self, p: Write, c: Entry) -> bool:
        asked = any(
            x["I"] == p.key[0]
            and "--cancel" not in x["a"]
            and p.t0 < x["t"] + 60
            and x["day"] + 30 <= c["day"]
            for x in self.calls["compact"]
        )
        return c["day"] >= p.day + 30 and any(
            c["day"] - max(w.day, p.day) >= (30 if asked else 90) for w in self.replacers(p, c["t"])
        )

    def replaced(self, view: Entry, w: Write) -> list[str]:
        """What the view shows though `w` has ended it."""
        facts = (v[0] for v in view["out"].get(w.key[2], []) if v[0] in w.must)
        return [fact for fact in facts if not self.spares.allows(view, w, fact)]

    def check_replaced(self, view: Entry, shown: Write) -> None:
        """A view that shows a write has its whole batch."""
        for w in shown.batch:
            for fact in self.replaced(view, w):
                text = f"{view['n']}'s {view['scope']} view at {view['t']} shows both {shown} and {self.facts.get(fact)}"
                self.bad("replaced value shows", f"{text}, which {w} replaced", fact)

    def check_owed(self, rule: str, c: Entry, owed: Mapping[Key, Collection[Write]]) -> None:
        """The view has each of these acknowledged writes, or what replaced it, and nothing that they replaced."""
        for key, writes in owed.items():
            if key[:2] != (c["I"], c["ctx"]) or not key[2].startswith(c["prefix"]):
                continue
            present = {v[0]: v for v in c["out"].get(key[2], [])}
            for w in writes:
                self.counts["owed"] += 1
                where = f"{c['n']}'s {c['scope']} view at {c['t']}"
                if w.size is None:
                    pass
                elif w.fact in present:
                    if present[w.fact][2] != "a":
                        self.bad(
                            rule,
                            f"{where} has the acknowledged {w} as {present[w.fact][2]}",
                            (c["n"], w.fact),
                        )
                elif not (
                    self.may_be_dropped(w, c)
                    if c["scope"] == "history"
                    else self.explained(w, present, c["t"])
                ):
                    self.bad(rule, f"{where} lacks the acknowledged {w}", (c["n"], c["scope"], key))
                elif c["scope"] == "history":
                    self.dropped.add(w)
                if c["scope"] != "history":
                    for fact in self.replaced(c, w):
                        self.bad(
                            rule,
                            f"{where} shows {self.facts.get(fact)}, which the acknowledged {w} replaced",
                            (c["n"], fact),
                        )

    def check_views(self) -> None:
        known: defaultdict[str, defaultdict[Key, set[Write]]] = defaultdict(
            lambda: defaultdict(set)
        )
        left: defaultdict[str, defaultdict[Key, set[str]]] = defaultdict(lambda: defaultdict(set))
        settled: defaultdict[str, defaultdict[Key, set[str]]] = defaultdict(
            lambda: defaultdict(set)
        )
        waited: dict[str, Any]
        firsts: Counter[tuple[str, str]]
        w: Any
        mine: defaultdict[str, defaultdict[Key, list[Write]]] = defaultdict(
            lambda: defaultdict(list)
        )
        recovered = {e["n"]: e["t"] for e in self.of["recovered"]}
        everything = [w for w in self.facts.values() if w.acked]
        waited, firsts, born = {}, Counter(), {e["n"]: e["t"] for e in self.of["phone"]}
        for c in sorted(
            self.views + self.saves + self.calls["wait"],
            key=lambda c: c["t"],
        ):
            n = c["n"]
            if c["a"][0] == "wait":
                if c["rc"] == 0:
                    for w in (
                        w for ws in mine[n].values() for w in ws if w.acked and w.acked <= c["t"]
                    ):
                        known[n][w.key].add(w)
                    waited[n] = (c, waited.get(n, (0, 0, None))[2], None)
                continue
            if c["a"][0] != "list":
                for fact in facts_of(c):
                    mine[n][(w := self.facts[fact[:12]]).key].append(w)
                    if c["out"]["state"] == "acknowledged":
                        known[n][w.key].add(w)
                continue
            self.counts["views"] += 1
            wait, before, _ = waited.get(n, (None, None, None))
            if (
                wait
                and before
                and (before["ctx"], before["prefix"], before["scope"])
                == (c["ctx"], c["prefix"], c["scope"])
            ):
                old = {v[0] for vs in before["out"].values() for v in vs}
                for v in (
                    v
                    for vs in c["out"].values()
                    for v in vs
                    if v[0] in old and v[2] != "a" and before["t"] > wait["t0"] - 0.5
                ):
                    self.bad(
                        "wait",
                        f"`wait` on {n} exited with 0 at {wait['t']}, and {self.facts.get(v[0])} is still {v[2]}",
                    )
            waited[n] = (None, None, c)
            self.check_owed("view went back", c, known[n])
            if "calm" in c or "heir" in c or (n in recovered and 0 < c["t"] - recovered[n] < 2):
                since = c["t0"] if "heir" in c else recovered.get(n)
                owed = defaultdict(list)
                for w in everything:
                    if (
                        w.acked < c["t0"]
                        if "calm" in c
                        else (w.n != n and w.t1 < since and not w.original)
                    ):
                        owed[w.key].append(w)
                self.check_owed("lost" if "calm" in c else "recovery", c, owed)
            if (
                firsts[n, c["ctx"]] < 3
            ):  # A new device shows nothing, or all that was acknowledged before it was made.
                firsts[n, c["ctx"]] += 1
                owed = defaultdict(list)
                for w in everything:
                    if w.acked < born[n]:
                        owed[w.key].append(w)
                self.check_owed("new device lacks data", c, owed)

            def in_view(key: Key, c: Entry = c) -> bool:
                return key[:2] == (c["I"], c["ctx"]) and key[2].startswith(c["prefix"])

            for key in filter(in_view, mine[n]) if c["scope"] != "settled" else ():
                present = {v[0]: v for v in c["out"].get(key[2], [])}
                for w in mine[n][key][-6:]:
                    if w.t1 > c["t0"] or self.faulted(n, HARMS, self.last_calm(w.t0), c["t"]):
                        continue
                    if c["scope"] == "history":
                        if (
                            w.size is not None
                            and w.fact not in present
                            and not self.may_be_dropped(w, c)
                        ):
                            self.bad("own save", f"{n}'s history at {c['t']} lacks its {w}", w.fact)
                    elif not self.shaken(n, w.t0, c["t"]):
                        rekeyed = any(
                            k["n"] == n and self.last_calm(w.t0) < k["t"] < c["t"]
                            for k in self.calls["replace-key"]
                        )
                        rule = "own save is an orphan after replace-key" if rekeyed else "own save"
                        if (
                            w.size is not None
                            and w.fact not in present
                            and not self.explained(w, present, c["t"])
                        ):
                            self.bad(rule, f"{n}'s view at {c['t']} lacks its {w}", w.fact)
                        for earlier in mine[n][key]:
                            if (
                                earlier.t1 < w.t0
                                and earlier.fact in present
                                and not self.shaken(n, earlier.t0, c["t"])
                                and not self.spares.allows(c, w, earlier.fact)
                            ):
                                self.bad(
                                    rule,
                                    f"{n} at {c['t']} shows {earlier} after its own {w}",
                                    earlier.fact,
                                )
            for name, versions in c["out"].items():
                key = (c["I"], c["ctx"], name)
                if len({v[0] for v in versions}) < len(versions):
                    self.bad("phantom", f"{n} at {c['t']} lists a version of {key} twice", (n, key))
                for v in versions:
                    if w := self.facts.get(v[0]):
                        if v[2] == "a":
                            for it in w.batch:
                                known[n][it.key].add(it)
                        elif c["scope"] == "settled":
                            self.bad(
                                "settled",
                                f"{n}'s settled view at {c['t']} has {w} as {v[2]}",
                                v[0],
                            )
                        if c["scope"] != "history" and v[2] != "o":
                            self.check_replaced(c, w)
            if c["scope"] == "settled":
                for key in filter(
                    in_view, set(settled[n]) | {(c["I"], c["ctx"], name) for name in c["out"]}
                ):
                    now = {v[0] for v in c["out"].get(key[2], [])}
                    for fact in now & left[n][key]:
                        self.bad(
                            "view went back",
                            f"{self.facts.get(fact)} came back on {n} at {c['t']}",
                            fact,
                        )
                    left[n][key] |= settled[n][key] - now
                    settled[n][key] = now
        calm: dict[object, tuple[str, Entry]] = {}
        for c in (c for c in self.calls["list"] if "calm" in c and is_view(c)):
            if c["rc"]:
                self.bad("busy in a calm", f"{c['n']} at {c['t']}: {c['err']}")
                continue
            shown = {
                k: vs
                for k, vs in ((k, [v[:4] for v in vs if v[2] == "a"]) for k, vs in c["out"].items())
                if vs
            }
            other, theirs = calm.setdefault(
                (c["calm"], c["I"], c["ctx"], c["scope"]), (c["n"], shown)
            )
            for name in sorted(k for k in {*shown, *theirs} if shown.get(k) != theirs.get(k))[:1]:
                self.bad(
                    "replicas differ",
                    f"{c['scope']} {c['ctx']}/{name} at {c['t']}: {other} {str(theirs.get(name))[:300]}, {c['n']} {str(shown.get(name))[:300]}",
                )
            own = [
                s["out"]["own"]
                for s in self.calls["status"]
                if s["n"] == c["n"] and s["t"] < c["t"] and s["rc"] == 0
            ][-1]
            for key, writes in mine[c["n"]].items() if c["scope"] == "history" else ():
                states = {v[0]: v[2] for v in c["out"].get(key[2], [])}
                for w in (
                    w
                    for w in writes
                    if key[1] == c["ctx"]
                    and w.size is not None
                    and w.t1 < c["t0"]
                    and states.get(w.fact) != "a"
                ):
                    since = self.last_calm(w.t0)
                    if (
                        any(since <= t <= c["t"] for t in self.seatings[w.n])
                        or self.faulted(w.n, ["old_home"], 0, c["t"])
                        or self.may_be_dropped(w, c)
                    ):
                        continue
                    if not (w.fact not in states and own["lost_facts"]):
                        self.bad(
                            "unreported loss",
                            f"in the calm at {c['t']}, {w} is {states.get(w.fact)}, and its phone reports {own['lost_facts']} lost",
                            (w.n, since),
                        )
            if any(v[4] for vs in c["out"].values() for v in vs):
                self.bad("outdated in a calm", f"{c['n']} at {c['t']} says may_be_outdated", c["n"])

    def check_bytes(self) -> None:
        for c in self.calls["get"]:
            if c["rc"] == 0 and c["out"]["sum"] != digest(
                value_of(c["I"], c["ctx"], c["key"], c["out"]["version"][1])
            ):
                self.bad(
                    "wrong bytes", f"{c['n']} at {c['t']} read {c['key']} {c['out']['version']}"
                )
        for c in (c for c in self.calls["export"] if c["rc"] == 0 and "draft" not in c):
            files = [[c["prefix"] + k, *v] for k, v in c["out"]["files"].items()]
            files += c["out"]["aside"]
            self.counts["exported"] += len(files)
            for name, size, sum_ in files:
                if sum_ != digest(value_of(c["I"], c["ctx"], name, size)):
                    self.bad(
                        "wrong bytes",
                        f"{c['n']} at {c['t']} exported {name} of {size} B wrongly",
                    )
            view = [
                v
                for v in self.views
                if (v["n"], v["ctx"], v["scope"], v["prefix"])
                == (c["n"], c["ctx"], "settled", c["prefix"])
                and v["t"] < c["t"]
            ][-1]
            if sorted([k, v[1]] for k, vs in view["out"].items() for v in vs) != sorted(
                f[:2] for f in files
            ):
                self.bad("export", f"{c['n']}'s export at {c['t']} differs from its listing")

    def last_cut(self, n: str, t: float) -> Entry | None:
        cuts = [f for f in self.faults[n] if f["kind"] in ("cut", "mend") and f["t"] < t]
        return cuts[-1] if cuts and cuts[-1]["kind"] == "cut" else None

    def was_cut_off(self, n: str, t0: float, t1: float) -> bool:
        """From every relay, for all of that time."""
        cut = self.last_cut(n, t1)
        return bool(
            cut and cut["all"] and cut["mode"] in CLOSED_WIRES and cut["t"] + CUT_LAG_S < t0
        )

    def was_in_reach(self, n: str, t0: float, t1: float) -> bool:
        return any(
            "listen" in self.has or not self.was_cut_off(n, max(a, t0), min(b, t1))
            for a, b, _ in self.online[n]
            if a < t1 and b > t0
        )

    def check_claims(self) -> None:
        holders: defaultdict[str, set[str]] = defaultdict(set)
        for c in self.calls["accept"]:
            holders[c["of"]] |= {c["n"]} if c["role"] == "guardian" else set()
        for w in (w for w in self.facts.values() if w.acked):
            self.counts["acknowledged"] += 1
            if (awake := sum(self.was_in_reach(g, w.t0, w.acked) for g in holders[w.key[0]])) < 3:
                self.bad(
                    "acknowledged early",
                    f"{w} was acknowledged at {w.acked}, when {awake} guardians had been online since",
                )
        wins: Counter[tuple[str, float, frozenset[str]]] = Counter()
        for c in self.saves:
            if NO_LOGS in c["err"] and (
                sum(f["kind"] in HARMS and f["t"] < c["t"] for f in self.faults[c["n"]])
                < LOGS_SPENT_HARMS
            ):
                self.bad("logs spent too soon", f"{c['n']} at {c['t']}", c["n"])
            if "had" in c and not c["served"] and not self.shaken_keys(c):
                same = set(c["had"]) == set(c["named"])
                if (c["rc"] == 7 and same) or (c["rc"] == 0 and not same):
                    self.bad(
                        "conflict",
                        f"{c['n']} at {c['t']} named {c['named']}, had {c['had']}, and exited with {c['rc']}",
                    )
            if c.get("named") and c["rc"] == 0 and not self.shaken_any(c):
                wins[c["n"], self.last_calm(c["t"]), frozenset(c["named"])] += 1
            if c["rc"] == 6 and (
                "quota" not in self.has
                or (
                    (m := re.search(r"(\d+) of (?:its )?(\d+)", c["err"]))
                    and int(m[1]) + (c["size"] or 0) * 1.01 + 4096
                    < room_for(c["size"] or 0, int(m[2]))
                )
            ):
                self.bad(
                    "full too soon", f"{c['n']} at {c['t']}, {c['size']} B: {c['err']}", c["n"]
                )
        for (n, _, named), count in wins.items():
            if count > 1:
                self.bad("conflict", f"{count} edits of {set(named)} won on {n}")
        for c in (c for c in self.calls["health"] if c["rc"] == 0):
            out = c["out"]
            recent = sum(
                any(a < c["t"] and day >= c["day"] - 3 for a, _, day in self.online[g])
                for g, _ in out["guardians"]
            )
            failed = sum(
                bool(t) and t not in ("silent", "catching_up", "resigned")
                for _, t in out["guardians"]
            )
            if (
                out["recoverable"]
                and min(recent, len(out["guardians"]) - failed) < out["threshold"]
            ):
                self.bad(
                    "health",
                    f"{c['n']} at {c['t']} says recoverable with {recent} guardians online in 3 days and {failed} failed",
                )
            if "calm" in c and not out["recoverable"]:
                self.bad(
                    "health",
                    f"{c['n']} at {c['t']} says {out} in a calm, three rounds after --check",
                    c["n"],
                )
        self.check_syncs()
        for e in self.of["told"]:
            seen = {m[0]: m[2] for m in e["members"] if m[1] == "guardian"}
            for g, (why, since) in e["bad"].items():
                took = [a["t"] for a in self.calls["accept"] if a["n"] == g and a["of"] == e["I"]]
                if (
                    why == "revoked"
                    and seen.get(g, "revoked") not in ("revoked", "seat_lost")
                    and max(took, default=0) < self.last_calm(since)
                    and "quota" not in self.has
                ):
                    self.bad(
                        "not revoked",
                        f"{e['n']} at {e['t']} sees {g} as {seen[g]}, which its owner removed after {since}",
                        (e["I"], g, since),
                    )
                if (
                    why == "seat_lost"
                    and g in seen
                    and seen[g] not in ("seat_lost", "revoked")
                    and max(took, default=0) < since
                ):
                    self.bad(
                        "not told",
                        f"{e['n']} at {e['t']} sees {g} as {seen[g]}, which is {why} since {since}",
                        (e["I"], g, since),
                    )

    def check_syncs(self) -> None:
        """No success while cut off. With sound paths and relays, what one device has synced reaches the next."""
        relays = [
            f["t"] for n, faults in self.faults.items() if n.startswith("relay") for f in faults
        ] + [e["t"] for e in self.of["days"]]
        good = [c for c in self.calls["sync"] if c["rc"] == 0 and c["out"]["got"]]
        self.counts["syncs_ok"] = len(good)

        def share_a_mailbox(gave: Entry, got: Entry, since: float) -> bool:
            """Both were level with one whose disks were not harmed, whatever else befell it."""
            common = set(gave["out"]["level"]) & set(got["out"]["level"])
            sound = {n for n in common if not self.faulted(n, HARMS, since, got["t"])}
            has_aged = any(since < e["t"] < got["t"] for e in self.of["days"])
            return bool(sound) and not has_aged and ("cell" not in self.has or sound == common)

        def is_clean(c: Entry) -> bool:
            return not (
                self.last_cut(c["n"], c["t"])
                or self.faulted(c["n"], ("cut", "mend"), c["t0"], c["t"])
            )

        strict = [e["t"] for e in self.of["program"] if e["version"] >= FIRST_WITH_STRICT_SYNC]
        for c in self.calls["sync"]:
            if (
                c["t"] > min(strict, default=0)
                and c["out"]
                and (c["rc"] == 0) != c["out"]["caught_up"]
            ):
                self.bad("sync", f"{c['n']} at {c['t']} exited with {c['rc']} and {c['out']}")
            if (
                "listen" in self.has
                and "8s" in c["a"]
                and c["out"]
                and any(x[0] == "out_of_time" for x in c["out"]["causes"])
                and not {"tight", "untimed"} & self.has
            ):
                self.bad(
                    "sync with no relay never ends",
                    f"{c['n']} at {c['t']} got {c['out']['got']} B in 8 s: {c['err']}",
                    "once",
                )
            if c["rc"] == 6 and not {"quota", "forget"} & self.has:
                self.bad(
                    "sync", f"{c['n']} at {c['t']} said full with no limit: {c['err']}", c["n"]
                )
        for c in good if "listen" not in self.has else ():
            if self.was_cut_off(c["n"], c["t0"], c["t"]):
                self.bad(
                    "caught up", f"{c['n']} at {c['t']} caught up while it was cut off", c["n"]
                )
        if {"quota", "forget"} & self.has:
            return
        by_node = defaultdict(list)
        for c in good:
            if c["I"] and not c["served"]:
                by_node[c["n"]].append(c)
        for v in (v for v in self.views if v["scope"] == "history"):
            got = next((c for c in reversed(by_node[v["n"]]) if c["t"] < v["t0"]), None)
            since = self.last_calm(v["t0"])
            if (
                not got
                or got["t0"] < since
                or self.shaken(v["n"], v["t0"], v["t"])
                or not self.is_seated(v)
            ):
                continue
            for n, syncs in by_node.items():
                gave = next((c for c in reversed(syncs) if c["t"] < got["t0"]), None)
                if (
                    gave
                    and gave["I"] == v["I"]
                    and n != v["n"]
                    and not self.shaken(n, v["t0"], v["t"])
                    and self.is_seated(gave)
                    and (
                        share_a_mailbox(gave, got, since)
                        or is_clean(gave)
                        and is_clean(got)
                        and not any(since < t < got["t"] for t in relays)
                    )
                ):
                    for key in (
                        k
                        for k in self.writes
                        if k[:2] == (v["I"], v["ctx"]) and k[2].startswith(v["prefix"])
                    ):
                        for w in self.writes[key]:
                            if (
                                w.n == n
                                and w.saved
                                and w.fact
                                and w.size is not None
                                and since < w.t0
                                and w.t1 < gave["t0"]
                            ):
                                self.counts["handed_over"] += 1
                                if w.fact not in [
                                    x[0] for x in v["out"].get(key[2], [])
                                ] and not self.may_be_dropped(w, v):
                                    self.bad(
                                        "caught up",
                                        f"{n} caught up at {gave['t']} and {v['n']} at {got['t']}, whose history at {v['t']} lacks {w}",
                                        (v["n"], got["t"]),
                                    )

    def is_seated(self, c: Entry) -> bool:
        return any(
            v["n"] == c["n"] and 0 <= v["calm"] - self.last_calm(c["t0"]) < 0.5
            for v in self.calm_views
        )

    def check_agreement(self) -> None:
        commits: dict[object, Any] = {}
        rosters: dict[object, Any] = {}
        epochs: dict[object, Any] = {}
        states: dict[object, Any] = {}
        done: dict[object, Any] = {}
        vouched: dict[object, Any] = {}
        name: tuple[Any, ...]
        for c in (c for c in self.calls["chain"] if c["rc"] == 0):
            for prior, proposal in c["out"]:
                if commits.setdefault((c["of"], prior), proposal) != proposal:
                    self.bad("two commits", f"on {prior} of {c['of']}")
        self.counts["commits"] = len(commits)
        for c in (c for c in self.calls["status"] if c["rc"] == 0):
            for j in filter(None, [c["out"]["own"], *c["out"]["held"]]):
                if j["phase"] == "halted" or any(
                    m[2] in ("lied", "bad_share") for m in j["members"]
                ):
                    self.bad("honest phones accused", f"{c['n']} at {c['t']}: {j}", j["I"])
                for m in j["members"]:
                    causes = {
                        "seat_lost": ("old_home",),
                        "data_lost": HARMS,
                        "catching_up": HARMS,
                    }.get(m[2])
                    if causes and not self.faulted(m[0], causes, 0, c["t"]):
                        self.bad(
                            "wrong trouble",
                            f"{c['n']} at {c['t']} sees {m[0]} as {m[2]} in {j['I']} with no cause",
                            (m[0], m[2]),
                        )
                    if m[2] == "revoked" and not any(t < c["t"] for t in self.seatings[m[0]]):
                        self.bad(
                            "wrong trouble",
                            f"{c['n']} at {c['t']} sees {m[0]} as revoked with no cause",
                            (m[0], m[2]),
                        )
                if j["phase"] == "seat_lost" and not self.faulted(c["n"], ("old_home",), 0, c["t"]):
                    self.bad(
                        "seat lost",
                        f"{c['n']} at {c['t']} lost its seat in {j['I']} with its vault untouched",
                        c["n"],
                    )
                if j["lost_facts"] and not self.faulted(c["n"], HARMS, 0, c["t"]):
                    self.bad(
                        "own save",
                        f"{c['n']} at {c['t']} reports {j['lost_facts']} lost facts with its disk unharmed",
                        c["n"],
                    )
                count, t = vouched.get((c["n"], j["I"]), (0, 0))
                is_short = (
                    j["phase"] == "active"
                    and j["role"] == "guardian"
                    and t < c["t0"]
                    and j["facts"] < count
                )
                if is_short and not any(
                    a["n"] == c["n"] and a["of"] == j["I"] and a["t"] > self.of["calm"][0]["t"]
                    for a in self.calls["accept"]
                ):
                    self.bad(
                        "receipt",
                        f"{c['n']} at {c['t']} is active in {j['I']} with {j['facts']} facts, having vouched for {count} by {t}",
                        (c["n"], j["I"]),
                    )
                for m in j["members"]:
                    if (m[4] or 0) > vouched.get((m[0], j["I"]), (0, 0))[0]:
                        vouched[m[0], j["I"]] = (m[4], c["t"])
                if j["epoch"] is None or not j["I"] or j["phase"] in ("draft", "deleted"):
                    continue
                if j["epoch"] < epochs.get((c["n"], j["I"]), (0, 0))[0]:
                    self.bad(
                        "epoch went back",
                        f"{c['n']} ({j['phase']}) at {c['t']} shows epoch {j['epoch']} of {j['I']} after {epochs[c['n'], j['I']]}",
                        (c["n"], j["I"]),
                    )
                epochs[c["n"], j["I"]] = max(
                    (j["epoch"], c["t"]), epochs.get((c["n"], j["I"]), (0, 0))
                )
                roster = [j["threshold"], [m[:2] for m in j["members"]]]
                if j["members"] and rosters.setdefault((j["I"], j["epoch"]), roster) != roster:
                    self.bad(
                        "replicas differ",
                        f"{c['n']} at {c['t']} has another roster in epoch {j['epoch']} of {j['I']}",
                    )
        for c in (
            c
            for c in self.of["call"]
            if c["a"][0] in ("operations", "recover")
            and c["rc"] == 0
            and "generation" not in c
            and "cancel" not in c["a"]
        ):
            for x in c["out"].get("operations", [c["out"]]):
                name = (
                    c["n"],
                    sum(f["kind"] == "old_home" and f["t"] < c["t"] for f in self.faults[c["n"]]),
                    x["operation"],
                )
                if states.get(name, x["state"]) != x["state"]:
                    self.bad(
                        "operation changed",
                        f"{name} was {states[name]}, and is {x['state']} at {c['t']}",
                        name,
                    )
                if x["state"] in ("done", "refused"):
                    states[name] = x["state"]
                cancels = any(
                    k["n"] == c["n"] and "--cancel" in k["a"] for k in self.calls["compact"]
                )
                if (
                    x["state"] == "done"
                    and not cancels
                    and done.setdefault(x["prior"], name[::2]) != name[::2]
                ):
                    self.bad(
                        "two commits",
                        f"{name} and {done[x['prior']]} are both done on {x['prior'][:12]}",
                    )
        asked = {c["n"]: c for c in self.calls["recover"] if "generation" in c}

        def generation(e: Entry) -> Any:
            return [
                c["generation"]
                for c in self.calls["recover"]
                if c["n"] == e["n"] and c["t"] < e["t"] and c.get("out") and ("generation" in c)
            ][-1]

        winners = Counter((e["I"], generation(e)) for e in self.of["recovered"])
        for name, count in winners.items():
            if count > 1:
                self.bad("two recoveries won", str(name))
        for n, request in asked.items():

            def yeses(t: float, n: str = n) -> set[str]:
                return {c["n"] for c in self.calls["approve"] if c.get("who") == n and c["t0"] < t}

            first = next(
                (c for c in self.views + self.calls["get"] if c["n"] == n and c["rc"] == 0), None
            )
            added = (
                any(c["who"] == n for c in self.calls["devices"])
                or request.get("used")
                or self.faulted(n, ["destroy"], 0, 1e9)
            )
            if (
                first
                and not added
                and (
                    len(yeses(first["t"])) < 3 or not any(e["n"] == n for e in self.of["recovered"])
                )
                and not self.of["stall"]
            ):
                self.bad(
                    "partial recovery",
                    f"{n} read at {first['t']} with the yeses of {yeses(first['t'])}",
                )
        for e in self.of[
            "recovered"
        ]:  # What the old devices write afterwards never counts, and they read nothing new.
            for old in {
                c["n"] for c in self.calls["init"] if c["I"] == e["I"] and c["t"] < e["t"]
            } - {e["n"]}:
                back = min(
                    [
                        c["t0"]
                        for c in self.calls["accept"] + self.calls["recover"]
                        if c["n"] == old
                        and c["t"] > e["t"]
                        and (c.get("role") == "device" or "generation" in c)
                    ],
                    default=1e9,
                )
                for w in self.facts.values():
                    if w.n == old and e["t"] < w.t0 and w.t1 < back and w.acked and not w.original:
                        self.bad(
                            "removed device",
                            f"{w} was acknowledged after {e['n']} recovered at {e['t']}",
                        )
                for v in (v for v in self.views if v["n"] == old and e["t"] < v["t"] < back):
                    if any(
                        x[3] == e["n"] and x[0] in self.facts and self.facts[x[0]].t0 > e["t"]
                        for vs in v["out"].values()
                        for x in vs
                    ):
                        self.bad(
                            "removed device",
                            f"{old} at {v['t']} reads what {e['n']} wrote after recovering",
                            old,
                        )

    def check_conduct(self) -> None:
        for c in self.of["call"]:
            where = f"`{' '.join(c['a'][:2])[:30]}` on {c['n']} at {c['t']}"
            since = self.last_calm(c["t0"])
            if c["err"] == "hung":
                self.bad("hang", f"{where} did not end in 75 s")
            elif c["rc"] is not None and (
                c["rc"] not in range(9 if may_save(c) else 8)
                or c["rc"] == 2
                and c["a"][0] in ("put", "get", "list", "delete", "sync", "status")
            ):
                self.bad("exit code", f"{where} gave {c['rc']}: {c['err']}", (c["a"][0], c["rc"]))
            elif c["rc"] and '{"error":{"kind"' not in c["err"]:
                self.bad("error format", f"{where}: {c['err']}", c["a"][0])
            elif (
                c["rc"] in (1, 8)
                and not claim_checks.is_unanswered_look_up(self, c)
                and not (
                    c["a"][0] != "keys"  # It uses no phone's disk.
                    and self.faulted(
                        c["n"], ("disk_full", "flip", "tear", "old_home"), since, c["t"]
                    )
                )
                and not re.search("orphan|lost data folder|removed", c["err"])
            ):
                self.bad(
                    "failed with no fault", f"{where}: {c['err']}", re.sub(r"\d+", "", c["err"])
                )
            elif c["rc"] == 3 and "no longer holds" in c["err"] and not c["served"]:
                self.bad("listed value is unreadable", f"{where}: {c['err']}", c["n"])
            elif c["rc"] and c.get("must"):
                self.bad("failed in a calm", f"{where}: {c['err']}")
        for e in self.of["died"]:
            if not self.faulted(e["n"], ("disk_full",), self.last_calm(e["t"]), e["t"]):
                self.bad("crash", f"{e['n']} had exited with {e['rc']} by {e['t']}")
        for e in self.of["memory"]:
            kind = "relay" if e["n"].startswith("relay") else "phone"
            self.counts[kind + "_mib"] = max(self.counts[kind + "_mib"], e["mib"])
            if e["mib"] > (RELAY_MIB_MAX if kind == "relay" else PHONE_MIB_MAX):
                self.bad("memory", f"{e['n']} had used {e['mib']} MiB by {e['t']}", e["n"])
        for e in self.of["deletion"]:
            if any((phase == "deleted") != e["due"] for phase in e["phases"]):
                self.bad("deletion", f"{e['I']} on day {e['day']}, due: {e['due']}: {e['phases']}")
        for e in self.of["stall"]:
            self.bad(e.get("rule", "stall"), f"at {e['t']}: {e['what']}")
        for e in self.of["panic"]:
            self.bad("crash", e["what"])

    def run(self) -> list[str]:
        self.dropped = set()
        self.gather()
        self.calm_views = [
            v for v in self.views if "calm" in v and v["ctx"] == "c" and v["scope"] == "settled"
        ]
        for check in (
            self.check_views,
            self.check_bytes,
            self.check_claims,
            self.check_agreement,
            self.check_conduct,
        ):
            check()
        claim_checks.check(self)
        HotChecks(self).run()
        successor_checks.check(self)
        for rule, text in scene_checks.violations(self.of, self.calls):
            self.bad(rule, text)
        self.counts.update(
            compacted=len(self.dropped),
            calls=len(self.of["call"]),
            faults=len(self.of["fault"]),
            calms=len(self.of["calm"]),
            days=self.events[-1]["day"],
            recoveries=len(self.of["recovered"]),
            restored=len(self.of["restored"]),
            spoiled_objects=len(self.faults["relays"]),
            made_whole=len(self.of["whole"]),
            partition_moves=sum(e["a"][0] == "move" and e["rc"] == 0 for e in self.of["service"]),
            service_restores=sum(
                e["a"][0] == "restore" and e["rc"] == 0 for e in self.of["service"]
            ),
        )
        return list(self.found.values())
