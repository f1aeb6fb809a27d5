"""The checks of batches, `changes`, completeness, look-ups, cells, and what lost or removed phones get."""

from __future__ import annotations

import re
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from typing import TYPE_CHECKING

from .common import DAY_S, HARMS, LARGE_BYTES, Entry
from .scene_checks import QUORUM, REFUSED, answered, journals, where

if TYPE_CHECKING:
    from .checker import Checker, Write

# What a look-up says of a mailbox that has shown it nothing.
SILENT = re.compile(
    r"\S+ is (unreachable|busy|out of date .*)|time ran out with work left with \S+"
)


def check(record: Checker) -> None:
    for each in (batches, changes, completeness, look_ups, probes, two_sites, losers, removed):
        each(record)


def shows(view: Entry, w: Write) -> str | None:
    """The state in which it does."""
    return next((v[2] for v in view["out"].get(w.key[2], []) if v[0] == w.fact), None)


def covers(view: Entry, w: Write) -> bool:
    return w.key[:2] == (view["I"], view["ctx"]) and w.key[2].startswith(view["prefix"])


def batches(record: Checker) -> None:
    """A history has all of a batch's puts, in one state, or none. Orphans go key by key."""
    histories = [v for v in record.views if v["scope"] == "history"]
    for batch in record.batches:
        puts = [w for w in batch if w.size is not None]
        for view in (v for v in histories if puts and v["t"] > puts[0].t0):
            kept = [w for w in puts if covers(view, w) and not record.may_be_dropped(w, view)]
            states = {shows(view, w) for w in kept}
            record.counts["batch_views"] += len(kept) > 1 and states != {None}
            if len(states) > 1 and states != {"o", None}:
                text = f"{where(view)} shows {[(w, shows(view, w)) for w in kept]}"
                record.bad("batch in part", text, kept[0].t0)


def differing(before: Entry, after: Entry) -> Iterator[str]:
    for key in {*before["out"], *after["out"]}:
        if key.startswith(before["prefix"]) and key.startswith(after["prefix"]):
            old, new = ([v[:3] for v in view["out"].get(key, [])] for view in (before, after))
            if old != new:
                yield key


def changes(record: Checker) -> None:
    """It names each key whose values or states differ in two reads since the call that gave its token."""
    calls, views = answered(record.calls["changes"]), defaultdict(list)
    for view in (v for v in record.views if v["scope"] != "history"):
        views[view["n"]].append(view)
    for c in (c for c in calls if c["out"]["keys"] is not None):
        # A phone gives the same token until something changes.
        given = min(k["t"] for k in calls if [k["out"]["token"]] == c["since"])
        named, first = {tuple(key) for key in c["out"]["keys"]}, dict[object, Entry]()
        for view in (v for v in views[c["n"]] if given < v["t0"] and v["t"] < c["t0"]):
            before = first.setdefault((view["ctx"], view["scope"], view["prefix"]), view)
            for key in differing(before, view):
                record.counts["changed_keys"] += 1
                if (view["ctx"], key) not in named:
                    text = f"{where(c)} leaves out {view['ctx']}/{key}, which differs at {before['t']} and {view['t']}"
                    record.bad("changes", text, c["t"])


def steady_s(record: Checker, t: float) -> float:
    """The time with the days that had passed by then."""
    days = record.of["days"]
    passed = bisect(days, t, key=lambda e: float(e["t"]))
    return t + DAY_S * (int(days[passed - 1]["day"]) if passed else 0)


def completeness(record: Checker) -> None:
    """The next history has all that anyone had seen acknowledged by the time that a wake claims."""
    acked = defaultdict(list)
    for w in record.facts.values():
        if w.acked and w.size is not None:
            acked[w.key[:2]].append((steady_s(record, w.acked), w))
    claims: dict[str, Entry] = {}
    histories = [v for v in record.views if v["scope"] == "history"]
    for c in sorted(histories + record.calls["sync"], key=lambda c: float(c["t"])):
        if c["a"][0] == "sync":
            if c["out"] and c["out"]["complete"]:
                claims[c["n"]] = c
            elif c["rc"] == 0 and "--complete" in c["a"]:
                record.bad("not complete", f"{where(c)} exited with 0, and names no time")
        elif (claim := claims.get(c["n"])) and not record.faulted(
            c["n"], HARMS, claim["t0"], c["t"]
        ):
            complete, as_of = claim["out"]["complete"], steady_s(record, claim["t0"])
            if claim["rc"] or "--complete" not in claim["a"]:
                as_of -= complete["age_s"] + 1
            for acked_s, w in acked[c["I"], c["ctx"]]:
                waits = complete["lacks_large_values"] and is_large(w)
                if acked_s < as_of and covers(c, w) and not waits:
                    record.counts["complete"] += 1
                    if not shows(c, w) and not record.may_be_dropped(w, c):
                        text = f"{where(c)} lacks {w}, after the wake at {claim['t']}"
                        record.bad("not complete", text, (c["n"], claim["t"]))


def is_large(w: Write) -> bool:
    """Or in a batch with a large value."""
    return any((size or 0) > LARGE_BYTES for size in (w.size, *w.call.get("edits", {}).values()))


def look_ups(record: Checker) -> None:
    """The keys are the devices' of their epoch, no later epoch is older than `as_of`, and a state holds."""
    kids, first_s = {}, defaultdict[str, dict[int, float]](dict)
    for c in answered(record.calls["status"]):
        for j in journals(c["out"]):
            if j["members"] and j["epoch"] is not None and j["phase"] != "draft":
                kids[j["I"], j["epoch"]] = sorted(m[5] for m in j["members"] if m[1] == "device")
                first_s[j["I"]].setdefault(j["epoch"], steady_s(record, c["t"]))
    calls, start_s = [c for c in record.calls["keys"] if c["out"]], record.events[0]["wall_s"]
    for c in calls:
        found = c["out"]
        record.counts["look_ups"] += 1
        if found["kids"] != kids.get((c["I"], found["epoch"]), found["kids"]):
            record.bad("wrong keys", f"{where(c)} has {found}", c["I"])
        later = [t for epoch, t in first_s[c["I"]].items() if epoch > found["epoch"]]
        known_s = start_s + min([steady_s(record, c["t"]), *later])
        if (found["as_of"] or 0) > known_s or (c["rc"] == 0 and not found["as_of"]):
            record.bad("as_of", f"{where(c)} has {found}, true until {known_s:.1f}", c["I"])
        earlier = (k for k in calls if k["kept"] and k["I"] == c["I"] and k["t"] < c["t0"])
        if c["kept"] and any(k["out"]["epoch"] > found["epoch"] for k in earlier):
            record.bad("keys went back", f"{where(c)} has epoch {found['epoch']}", c["I"])
    for c in record.calls["keys"]:
        if c["rc"] == REFUSED:
            record.bad("wrong keys", f"{where(c)} was refused: {c['err']}", c["I"])


def is_unanswered_look_up(record: Checker, c: Entry) -> bool:
    """With no state to go by, `keys` fails if one mailbox is silent and no other has the identity."""
    said = re.search('"no mailbox has shown that identity: (.*)"', c["err"])
    if c["a"][0] != "keys" or c["rc"] != 1 or not said:
        return False
    causes = [it for it in said[1].split("; ") if not it.endswith(" holds no such identity")]
    states = (k for k in record.calls["keys"] if k["kept"] and k["out"] and k["I"] == c["I"])
    has_state = c["kept"] and any(k["t"] < c["t0"] for k in states)
    return bool(causes) and all(map(SILENT.fullmatch, causes)) and not has_state


def probes(record: Checker) -> None:
    """What a writer's wake has left with a mailbox is in each later answer of that mailbox.

    On cells no fault is an excuse. A separate relay has one if its own disk was harmed.
    """
    wakes = [c for c in record.calls["sync"] if c.get("probe")]
    for c in (c for c in wakes if c.get("must_go_on")):
        record.counts["wakes_with_a_site_away"] += 1
        if c["rc"] != 0:
            record.bad("stall with one site away", f"{where(c)}: {c['err']}")
    for c in (c for c in wakes if c.get("gives_nothing") and c["out"]):
        record.counts["wakes_that_give_nothing"] += 1
        if c["out"]["sent"] > LARGE_BYTES:
            record.bad("uploaded again", f"{where(c)} has sent {c['out']['sent']} B")

    def share_a_mailbox(gave: Entry, got: Entry) -> bool:
        common = set(gave["out"]["level"]) & set(got["out"]["level"])
        return "cell" in record.has or any(
            not record.faulted(n, HARMS, gave["t0"], got["t"]) for n in common
        )

    for view in (v for v in record.views if v.get("probe")):
        got = [c for c in wakes if c["n"] == view["n"] and c["t"] < view["t0"]][-1]
        if got["rc"] != 0:
            continue
        given = [c for c in answered(wakes) if c["I"] == got["I"] and c["t"] < got["t0"]]
        until = {c["n"]: c["t0"] for c in given if share_a_mailbox(c, got)}
        for w in record.facts.values():
            if w.t1 < until.get(w.n, 0) and covers(view, w):
                record.counts["confirmed"] += 1
                if not shows(view, w):
                    text = f"{where(got)} caught up without {w}, confirmed by {until[w.n]}"
                    record.bad("answer lacks a confirmed save", text, w.fact)


def two_sites(record: Checker) -> None:
    """While no two sites can talk, nobody catches up."""
    for span in record.of["no_two_sites"]:
        for c in record.calls["sync"]:
            if span["t0"] < c["t0"] and c["t"] < span["t"]:
                record.counts["wakes_with_one_site"] += 1
                if c["rc"] == 0 and c["out"]["got"]:
                    record.bad("one site confirmed", where(c), span["t"])


def losers(record: Checker) -> None:
    """A recovery with too few yeses gets no fact, and one that has lost to another is told its code."""
    asked = [c for c in answered(record.calls["recover"]) if "generation" in c]
    for c in (c for c in answered(record.calls["status"]) if c.get("recovering")):
        request = [a for a in asked if a["n"] == c["n"] and a["t"] < c["t"]][-1]
        code = request["out"]["code"]
        yeses = {a["n"] for a in record.calls["approve"] if a["a"][1] == code and a["t0"] < c["t"]}
        if len(yeses) < QUORUM and not request.get("used"):
            record.counts["too_few_yeses"] += 1
            if c["out"]["own"] and c["out"]["own"]["facts"]:
                record.bad("partial recovery", f"{where(c)} has facts after {yeses}", c["n"])
    for c in record.calls["recover"]:
        if c["rc"] == REFUSED and "lost to the recovery" in c["err"]:
            record.counts["lost_recoveries"] += 1
            rivals = (a["out"]["code"] for a in asked if a["I"] == c["I"] and a["n"] != c["n"])
            if not any(code in c["err"] for code in rivals):
                record.bad("refusal", f"{where(c)} names no rival: {c['err']}")


def removed(record: Checker) -> None:
    """Once any phone has shown a device's removal, no save of that device answers `acknowledged`."""
    statuses = answered(record.calls["status"])
    for c in (c for c in answered(record.saves) if c["out"]["state"] == "acknowledged"):
        shown = [
            (j["epoch"], [c["n"], "device"] in [m[:2] for m in j["members"]], s["t"])
            for s in statuses
            for j in journals(s["out"])
            if j["I"] == c["I"] and j["members"] and j["epoch"] is not None
        ]
        if before := [it for it in shown if it[2] < c["t0"]]:
            record.counts["acknowledged_at_once"] += 1
            last = max(before)[0]
            if not any(is_device for epoch, is_device, _ in shown if epoch >= last):
                record.bad("removed device", f"{where(c)} had a save acknowledged")
