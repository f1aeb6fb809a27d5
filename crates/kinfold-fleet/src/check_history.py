#!/usr/bin/env python3
"""Check a fleet history against the promises, and measure its waits against the floor.

The formats are in docs/fleet.md. Exits 1 if anything is violated; the last line sums up.
A save is on time if it is acknowledged in the very window of its origin that the floor falls in.
Busy and unacknowledged saves are late. `on_time` goes by the script's own windows, and not sizes.
The other shares count the wakes that pushes gave and, with --links, the time that bytes take:

  woken_on_time          `on_time` with those wakes, if the script has pushes; sizes do not count
  notes_on_time          saves of up to 64 KiB, as if each had every link to itself
  faults_on_time         those that were waiting while a site or relay was down or cut
  worst_fault_on_time    the same for the worst single fault that met at least 100 of them
  photos_on_time         larger saves, as if each had every link to itself
  notes_in_turn,         against a plain system in which each link carries the notes, or the
    photos_in_turn       photos, whole and in order of arrival. These allow for a backlog.
  caught_up              returns, after 300 s away, that held all waiting notes within 10 s
  caught_up_link         the same, with the link's time for those notes added to the 10 s
  last_saves_held        notes of a phone that was then lost, which still reached a quorum

No fault of the servers moves a floor. This is one file because `fleet bench` embeds it.
"""

import argparse
import bisect
import hashlib
import json
import math
import sys
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import Any

Record = dict[str, Any]
NEVER = math.inf
DAY = 86400
DISK_FAULTS = ("wipe", "restore")
FAULTS = ("crash", "lose", *DISK_FAULTS)
ROSTER_CHANGES = ("set_guardians", "recover", "remove_device")
PUSHES = {"percent": 70, "within_s": 60, "wake_s": 10}
NOTE_BYTES_MAX, AWAY_S, CATCH_UP_S, FAULT_SAVES_MIN = 64 * 1024, 300, 10, 100
FACT_BYTES, ROUNDING = 100, 0.001  # what a fact adds to its value; of times in a history


def records(path: str) -> Iterator[tuple[int, Record]]:
    with open(path, encoding="utf-8-sig") as file:
        for number, text in enumerate(file, 1):
            if text.strip():
                yield number, json.loads(text)


@cache
def value_digest(line: int, size: int) -> str:
    return hashlib.sha256(hashlib.shake_128(str(line).encode()).digest(size)).hexdigest()[:16]


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def joined(spans: list[list[float]]) -> list[list[float]]:
    result: list[list[float]] = []
    for start, end in sorted(spans):
        if result and start <= result[-1][1]:
            result[-1][1] = max(result[-1][1], end)
        else:
            result.append([start, end])
    return result


class Script:
    def __init__(self, path: str) -> None:
        self.windows: dict[str, list[list[float]]] = {}
        self.links: dict[str, tuple[float, float]] = {}  # bytes a second, and round trip in s
        self.identities: dict[str, Record] = {}
        self.steps: dict[int, Record] = {}
        self.of_identity: dict[tuple[str, str], list[Record]] = defaultdict(list)
        self.faults: dict[str, list[Record]] = defaultdict(list)
        self.writes: dict[str, dict[str, list[Record]]] = defaultdict(lambda: defaultdict(list))
        for number, record in records(path):
            if "do" in record:
                self.add_step(record | {"line": number})
            elif "identity" in record:
                self.identities[record["identity"]] = {"threshold": 3} | record
            else:
                self.windows[record["phone"]] = record.get("online", [[0, NEVER]])
                mbit, rtt_ms = record.get("mbit", 20), record.get("rtt_ms", 60)
                self.links[record["phone"]] = mbit * 1e6 / 8, rtt_ms / 1000
        self.end: float = max(step["at"] for step in self.steps.values())

    def add_step(self, step: Record) -> None:
        self.steps[step["line"]] = step
        if step["do"] in FAULTS:
            self.faults[step["phone"]].append(step)
        elif step["do"] in ("put", "delete"):
            self.writes[step["identity"]][step["key"]].append(step)
        elif "identity" in step:
            self.of_identity[step["identity"], step["do"]].append(step)

    def add_wakes(self, wakes: list[Record]) -> None:
        """Joins each `woken` line to the windows of its phone."""
        added: dict[str, list[list[float]]] = defaultdict(list)
        for wake in wakes:
            added[wake["phone"]].append([wake["t"], wake["until"]])
        for phone, windows in added.items():
            self.windows[phone] = joined(self.windows[phone] + windows)

    def steady_saves(self) -> Iterator[Record]:
        """The saves of identities whose roster stays."""
        for step in self.steps.values():
            is_save = step["do"] in ("put", "delete")
            if is_save and not any(self.of_identity[step["identity"], c] for c in ROSTER_CHANGES):
                yield step

    def server_faults(self) -> list[list[float]]:
        """The spans in which a site or a relay is away."""
        spans: list[list[float]] = []
        away: dict[tuple[str, int | None], float] = {}
        for step in self.steps.values():
            if step["do"] in ("site", "relays"):
                what = step["do"], step.get("index")
                if step["state"] in ("down", "cut", "silent"):
                    away.setdefault(what, step["at"])
                elif step["state"] != "snapshot":
                    over = [w for w in away if w == what or (w[0], None) == what]
                    spans += [[away.pop(w), step["at"]] for w in over]
        return joined(spans + [[start, self.end] for start in away.values()])

    def next_online(self, phone: str, after: float) -> float:
        windows = self.windows[phone]
        i = bisect.bisect_right(windows, after, key=lambda window: window[1])
        when = max(after, windows[i][0]) if i < len(windows) else NEVER
        lost = any(f["do"] == "lose" and f["at"] <= when for f in self.faults[phone])
        return NEVER if lost else when

    def window_end(self, phone: str, when: float) -> float:
        windows = self.windows[phone]
        return windows[bisect.bisect_right(windows, when, key=lambda window: window[1])][1]

    def floor(self, write: Record) -> float:
        """The earliest acknowledgement that the windows allow, given a perfect mailbox."""
        identity = self.identities[write["identity"]]
        sent = self.next_online(write["phone"], write["at"])
        held = sorted(self.next_online(guardian, sent) for guardian in identity["guardians"])
        return self.next_online(write["phone"], held[identity["threshold"] - 1])


class History:
    def __init__(self, paths: list[str]) -> None:
        self.events: dict[str, list[Record]] = defaultdict(list)
        self.first: dict[str, dict[int, Record]] = defaultdict(dict)
        self.held: dict[str, dict[str, float]] = defaultdict(dict)
        for event in sorted((e for p in paths for _, e in records(p)), key=lambda e: e["t"]):
            self.events[event["event"]].append(event)
            if "line" in event:
                self.first[event["event"]].setdefault(event["line"], event)
            if event["event"] == "held":
                for fact in event["facts"]:
                    self.held[fact].setdefault(event["phone"], event["t"])

    def time(self, kind: str, line: int) -> float:
        return self.first[kind][line]["t"] if line in self.first[kind] else NEVER


class Checker:
    """Each public method yields the violations of one promise."""

    def __init__(self, script: Script, history: History, slack: float) -> None:
        self.script, self.history, self.slack = script, history, slack

    def answered(self) -> Iterator[str]:
        answers = {"put": "saved", "delete": "saved", "read": "view"}
        first = self.history.first
        for line, step in self.script.steps.items():
            if step["do"] in answers:
                heard = any(line in first[k] for k in (answers[step["do"]], "busy", "refused"))
                cut_short = any(
                    f["do"] == "lose" or f["line"] > line for f in self.script.faults[step["phone"]]
                )
                if not heard and not cut_short:
                    yield f"line {line}: the {step['do']} got no answer"
            if line in first["refused"] and (line in first["done"] or line in first["acked"]):
                yield f"line {line}: refused, yet it took effect"

    def durable(self) -> Iterator[str]:
        for line, ack in self.history.first["acked"].items():
            saved = self.history.first["saved"].get(line)
            if saved is None or saved["t"] > ack["t"]:
                yield f"line {line}: acknowledged before it was saved"
                continue
            write = self.script.steps[line]
            name = write["identity"]
            if self._removed(write["phone"], name, saved["t"] - self.slack):
                yield f"line {line}: acknowledged, though its device had been removed"
            holders = {
                phone
                for phone, t in self.history.held[saved["fact"]].items()
                if max(t, self._earliest_arrival(write, phone)) <= ack["t"] + self.slack
            }
            sets = self._guardian_sets(name, saved["t"], ack["t"])
            if all(len(holders & s) < self.script.identities[name]["threshold"] for s in sets):
                yield f"line {line}: acknowledged while held only by {sorted(holders)}"

    def identical(self) -> Iterator[str]:
        seen: dict[tuple[str, str, str], Any] = {}
        for view in self.history.events["view"]:
            for part in ("state", "epoch", "values"):
                if part in view:
                    key = view["identity"], view["holds"], part
                    if seen.setdefault(key, view[part]) != view[part]:
                        yield f"line {view['line']}: same facts as another view, other {part}"

    def forward_only(self) -> Iterator[str]:
        last: dict[tuple[str, str], Record] = {}
        for view in self.history.events["view"]:
            before = last.get((view["identity"], view["phone"]), view)
            last[view["identity"], view["phone"]] = view
            if view["epoch"] < before["epoch"]:
                yield f"line {view['line']}: epoch fell from {before['epoch']} to {view['epoch']}"
            for key, digests in view.get("values", {}).items():
                if len(self._shown(view, key)) < len(set(digests)):
                    yield f"line {view['line']}: {key!r} shows a value that nobody had saved"
            for key in before.get("values", {}):
                for write in self._shown(before, key):
                    yield from self._includes(view, write)
            for writes in self.script.writes[view["identity"]].values():
                own = [w for w in writes if w["phone"] == view["phone"]]
                acked = [w for w in own if self.history.time("acked", w["line"]) < view["t"]]
                if acked:
                    yield from self._includes(view, acked[-1])

    def one_commit(self) -> Iterator[str]:
        commits: dict[tuple[str, str], set[str]] = defaultdict(set)
        for event in self.history.events["commit"]:
            commits[event["identity"], event["prior"]].add(event["commit"])
        for (name, prior), ids in commits.items():
            if len(ids) > 1:
                yield f"{name}: {len(ids)} commits on prior state {prior}"
        priors: dict[int, list[tuple[str, str]]] = defaultdict(list)
        for event in self.history.events["proposed"]:
            step = self.script.steps[event["line"]]
            priors[event["line"]].append((step["identity"], event["prior"]))
        won: dict[tuple[str, str], int] = {}
        recovered: dict[tuple[str, str], int] = {}
        for line in self.history.first["done"]:
            if not priors[line] or priors[line][-1] not in commits:
                yield f"line {line}: done without a commit on its prior state"
            elif won.setdefault(priors[line][-1], line) != line:
                yield f"lines {won[priors[line][-1]]} and {line}: both done on one prior state"
            if self.script.steps[line]["do"] == "recover":
                for state in priors[line]:
                    if recovered.setdefault(state, line) != line:
                        yield f"lines {recovered[state]} and {line}: both recoveries won"

    def recovery(self) -> Iterator[str]:
        for line, step in self.script.steps.items():
            if step["do"] != "recover":
                continue
            name, done = step["identity"], self.history.time("done", line)
            for read in self.script.of_identity[name, "read"]:
                view = self.history.first["view"].get(read["line"], {})
                if read["phone"] == step["phone"] and view.get("values") and view["t"] < done:
                    yield f"line {read['line']}: data shown before the recovery was done"
            if done == NEVER:
                continue
            needed = self.script.identities[name]["threshold"]
            sets = self._guardian_sets(name, step["at"], done)
            if all(len(s & set(step["approvers"])) < needed for s in sets):
                yield f"line {line}: recovered with too few guardians"
            if line not in self.history.first["view"]:
                yield f"line {line}: done without a view"
                continue
            for writes in self.script.writes[name].values():
                for write in writes:
                    acked = write["line"] in self.history.first["acked"]
                    if acked and self.history.time("saved", write["line"]) < done:
                        yield from self._includes(self.history.first["view"][line], write)

    def sort_wakes(self) -> tuple[list[Record], list[str]]:
        """The wakes that a push of their own explains, and a violation for each of the others."""
        lines = [PUSHES | s for s in self.script.steps.values() if s["do"] == "pushes"]
        ends = [*(line["at"] for line in lines[1:]), NEVER]
        slack = self.slack + ROUNDING
        offers: dict[str, list[tuple[float, float, float]]] = defaultdict(list)
        for push in self.history.events["pushed"]:
            t = push["t"]
            rules = [
                line
                for line, end in zip(lines, ends)
                if line["percent"] and line["at"] - slack <= t <= end + slack
            ]
            if rules:
                latest = t + max(rule["within_s"] for rule in rules)
                offers[push["phone"]].append((latest, t, max(rule["wake_s"] for rule in rules)))
        wakes, violations = [], []
        for wake in self.history.events["woken"]:
            t, phone = wake["t"], wake["phone"]
            fitting = [
                (latest, pushed, length)
                for latest, pushed, length in offers[phone]
                if pushed - slack <= t <= latest + slack and 0 < wake["until"] - t <= length + slack
            ]
            if fitting:
                offers[phone].remove(min(fitting))
                wakes.append(wake)
            else:
                violations.append(f"{phone}: no push explains its wake at {t}")
        return wakes, violations

    def expected(self, expect: Record) -> Iterator[str]:
        done = self.history.first["done"].keys() | self.history.first["acked"].keys()
        yield from (f"line {n}: never done" for n in expect.get("done", []) if n not in done)
        yield from (f"line {n}: must not be done" for n in expect.get("not_done", []) if n in done)
        for lines in expect.get("one_of", []):
            if (count := len(done & set(lines))) != 1:
                yield f"lines {lines}: {count} done, not exactly one"

    def _guardian_sets(self, name: str, since: float, until: float) -> list[set[str]]:
        """The guardian sets that may have been in force at some time in the span."""
        changes = self.script.of_identity[name, "set_guardians"]
        sets = [set(self.script.identities[name]["guardians"])]
        for change in changes:
            if self.history.time("done", change["line"]) < since - self.slack:
                sets.clear()
            if change["at"] <= until and change["line"] not in self.history.first["refused"]:
                sets.append(set(change["guardians"]))
        return sets

    def _removed(self, phone: str, name: str, when: float) -> bool:
        """A finished operation had removed this device by then, and none brings it back."""
        steps = self.script.of_identity
        leaves = [s for s in steps[name, "remove_device"] if s["device"] == phone]
        leaves += [s for s in steps[name, "recover"] if s["phone"] != phone]
        joins = [s for s in steps[name, "add_device"] if s["device"] == phone]
        joins += [s for s in steps[name, "recover"] if s["phone"] == phone]
        joined = max((self.history.time("done", s["line"]) for s in joins), default=-1)
        return any(joined < s["at"] and self.history.time("done", s["line"]) < when for s in leaves)

    def _earliest_arrival(self, write: Record, phone: str) -> float:
        sent = self.script.next_online(write["phone"], write["at"] - self.slack)
        return self.script.next_online(phone, sent - self.slack)

    def _shown(self, view: Record, key: str) -> list[Record]:
        """The puts behind a key's values; of several with equal bytes, none is singled out."""
        digests = view.get("values", {}).get(key, [])
        return [
            write
            for write in self.script.writes[view["identity"]][key]
            if write["do"] == "put"
            and write["at"] <= view["t"] + self.slack
            and value_digest(write["line"], int(write["bytes"])) in digests
            and not any(write["line"] in self.history.first[k] for k in ("busy", "refused"))
        ]

    def _includes(self, view: Record, write: Record) -> Iterator[str]:
        """The view shows this write or one that may have replaced it, and none that it replaced."""
        key, where = write["key"], f"line {view['line']}"
        shown = self._shown(view, key)
        if len(shown) > len(view.get("values", {}).get(key, [])):
            return
        deletes = [
            w
            for w in self.script.writes[view["identity"]][key]
            if w["do"] == "delete" and w["at"] <= view["t"] + self.slack
        ]
        replaced = any(self._may_replace(later, write) for later in shown + deletes)
        if write["do"] == "put" and write not in shown and not replaced:
            yield f"{where}: the value that line {write['line']} put in {key!r} is gone"
        if not any(f["do"] in DISK_FAULTS for f in self.script.faults[write["phone"]]):
            for old in shown:
                if old["phone"] == write["phone"] and old["line"] < write["line"]:
                    yield f"{where}: shows line {old['line']}, which line {write['line']} replaced"

    def _may_replace(self, later: Record, write: Record) -> bool:
        if later["phone"] == write["phone"]:
            return bool(later["line"] > write["line"])
        heard = self._earliest_arrival(write, later["phone"])
        return heard <= min(self.history.time("saved", later["line"]), self.script.end) + self.slack


def measure_waits(script: Script, history: History, slack: float) -> Record:
    """Waits of the saves whose floor is known: it falls in the run, and the roster stays."""
    waits, floors, on_time = [], [], 0
    for step in script.steady_saves():
        if (floor := script.floor(step)) < script.end:
            acked = history.time("acked", step["line"])
            waits.append(acked - step["at"])
            floors.append(floor - step["at"])
            on_time += acked < NEVER and acked <= script.window_end(step["phone"], floor) + slack
    figures: Record = {"due": len(waits)}
    if waits:
        figures["on_time"] = on_time / len(waits)
        figures["p99_over_floor"] = percentile([w - f for w, f in zip(waits, floors)], 0.99)
        for name, share in (("p50", 0.5), ("p99", 0.99)):
            figures[f"{name}_wait"] = percentile(waits, share)
            figures[f"{name}_floor"] = percentile(floors, share)
    return figures


def measure(script: Script, history: History, slack: float) -> Record:
    """Call it before the wakes become windows."""
    figures: Record = {
        kind: len(history.first[kind]) for kind in ("saved", "acked", "done", "busy")
    }
    figures |= {"views": len(history.events["view"])} | measure_waits(script, history, slack)
    recoveries = [
        event["t"] - script.steps[line]["at"]
        for line, event in history.first["done"].items()
        if script.steps[line]["do"] == "recover"
    ]
    if recoveries:
        figures["p50_recovery"] = percentile(recoveries, 0.5)
    if stats := history.events["stats"]:
        figures["peak_rss_mib"] = max(s["peak_rss_bytes"] for s in stats) / 2**20
        figures["cpu_seconds"] = sum(s["cpu_seconds"] for s in stats)
        hosts = [s for s in stats if s["process"].startswith("host")]
        servers = [s for s in stats if s not in hosts and s["process"] != "runner"]
        for name, group in (("phone", hosts), ("server", servers)):
            figures[f"{name}_cpu_seconds"] = sum(s["cpu_seconds"] for s in group)
            figures[f"{name}_sent_mb"] = sum(s["sent_bytes"] for s in group) / 1e6
    return figures


def measure_pushes(script: Script, history: History) -> Record:
    """What pushes cost, and the waits of all saves made in a phone's own windows, finished or not.

    It leaves out identities whose devices are replaced. Call it before the wakes become windows.
    """
    waits = [
        history.time("acked", line) - step["at"]
        for line, step in script.steps.items()
        if step["do"] in ("put", "delete")
        and script.next_online(step["phone"], step["at"]) == step["at"]
        and not any(script.of_identity[step["identity"], c] for c in ("recover", "remove_device"))
    ]
    pushes: dict[str, list[float]] = defaultdict(list)
    for push in history.events["pushed"]:
        pushes[push["phone"]].append(push["t"])
    figures: Record = {kind: len(history.events[kind]) for kind in ("pushed", "woken")}
    figures["pushes_an_hour_max"] = max(
        (bisect.bisect_left(ts, t + 3600) - i for ts in pushes.values() for i, t in enumerate(ts)),
        default=0,
    )
    if waits:
        figures["p50_online_wait"] = percentile(waits, 0.5)
        figures["p99_online_wait"] = percentile(waits, 0.99)
    return figures


def online_a_day_max(script: Script) -> float:
    """The longest that any phone was online in one day of the script."""
    return max(
        sum(max(0, min(end, dawn + DAY, script.end) - max(start, dawn)) for start, end in windows)
        for windows in script.windows.values()
        for dawn in range(0, int(script.end) + 1, DAY)
    )


def measure_woken(script: Script, history: History, slack: float) -> Record:
    """Call it once the wakes have become windows."""
    waits = measure_waits(script, history, slack)
    figures = {f"woken_{name}": value for name, value in waits.items()}
    return figures | {"online_a_day_max": online_a_day_max(script)}


def is_note(write: Record) -> bool:
    return bool(write.get("bytes", 0) <= NOTE_BYTES_MAX)


class Pace:
    """Shares by size and by fault. With `links`, a wake starts with a handshake of two round
    trips, a message takes half a round trip, and a value's own bytes take their time."""

    def __init__(self, script: Script, history: History, slack: float, links: bool) -> None:
        self.script, self.history, self.slack, self.links = script, history, slack, links
        self.saves = list(script.steady_saves())
        self.notes = [write for write in self.saves if is_note(write)]

    def figures(self) -> Record:
        notes = [(w, floor) for w in self.notes if (floor := self._floor(w)) < self.script.end]
        timely = {write["line"]: self._on_time(write, floor) for write, floor in notes}
        photos = [write for write in self.saves if not is_note(write)]
        faults = [
            [w["line"] for w, floor in notes if w["at"] < end and start <= floor]
            for start, end in self.script.server_faults()
        ]
        returns = list(self._returns())
        groups = {
            "notes_on_time": list(timely.values()),
            "notes_in_turn": self._verdicts(self._in_turn(self.notes)),
            "faults_on_time": [timely[line] for line in set().union(*faults)],
            "worst_fault_on_time": min(
                ([timely[line] for line in f] for f in faults if len(f) >= FAULT_SAVES_MIN),
                key=lambda f: sum(f) / len(f),
                default=[],
            ),
            "photos_on_time": self._verdicts((w, self._floor(w)) for w in photos),
            "photos_in_turn": self._verdicts(self._in_turn(photos)),
            "caught_up": [took <= CATCH_UP_S for took, _ in returns],
            "caught_up_link": [took <= CATCH_UP_S + link for took, link in returns],
            "last_saves_held": list(self._last_saves()),
        }
        figures: Record = {name: sum(g) / len(g) for name, g in groups.items() if g}
        return figures | {"returns": len(returns)} if returns else figures

    def _on_time(self, write: Record, floor: float) -> bool:
        acked = self.history.time("acked", write["line"])
        return acked < NEVER and acked <= self.script.window_end(write["phone"], floor) + self.slack

    def _verdicts(self, floors: Iterator[tuple[Record, float]]) -> list[bool]:
        return [self._on_time(write, t) for write, t in floors if t < self.script.end]

    def _link(self, phone: str) -> tuple[float, float]:
        return self.script.links[phone] if self.links else (NEVER, 0)

    def _transfer(self, phone: str, t: float, size: float) -> Iterator[tuple[float, float]]:
        """When it goes on in each window, with the bytes left. Last, its end and 0."""
        rate, rtt = self._link(phone)
        windows = self.script.windows[phone]
        for i in range(bisect.bisect_right(windows, t, key=lambda w: w[1]), len(windows)):
            start, end = max(t, windows[i][0] + 2 * rtt) + rtt / 2, windows[i][1]
            if start < end:
                yield start, size
                if (done := start + size / rate) < end:
                    yield self.script.next_online(phone, done), 0  # never, if it is lost by then
                    return
                size -= (end - start) * rate
        yield NEVER, 0

    def _carried(self, phone: str, t: float, size: float) -> float:
        return list(self._transfer(phone, t, size))[-1][0]

    def _heard(self, write: Record, held: dict[str, float]) -> float:
        """When the origin can have heard from a quorum, given when each guardian holds the save."""
        identity = self.script.identities[write["identity"]]
        told = sorted(self._carried(g, held[g], 0) for g in identity["guardians"])
        return self._carried(write["phone"], told[identity["threshold"] - 1], 0)

    def _floor(self, write: Record) -> float:
        """A guardian may fetch each byte as soon as the origin has sent it."""
        upload = list(self._transfer(write["phone"], write["at"], write.get("bytes", 0)))
        guardians = self.script.identities[write["identity"]]["guardians"]
        return self._heard(write, {g: max(self._carried(g, *u) for u in upload) for g in guardians})

    def _in_turn(self, writes: list[Record]) -> Iterator[tuple[Record, float]]:
        """When a plain system would acknowledge each. It is a yardstick, and not a floor."""
        up: dict[str, float] = defaultdict(float)
        down: dict[str, float] = defaultdict(float)

        def queue(last: dict[str, float], phone: str, t: float, write: Record) -> float:
            free = last[phone] - self._link(phone)[1] / 2  # the one before has left, not arrived
            last[phone] = self._carried(phone, max(free, t), write.get("bytes", 0) + FACT_BYTES)
            return last[phone]

        sent = [(queue(up, write["phone"], write["at"], write), write) for write in writes]
        for t, write in sorted(sent, key=lambda pair: pair[0]):
            identity = self.script.identities[write["identity"]]
            holders = identity["devices"] + identity["guardians"] + identity.get("friends", [])
            held = {p: queue(down, p, t, write) for p in holders if p != write["phone"]}
            yield write, self._heard(write, held)

    def _stayed(self, phone: str, t: float) -> float:
        """When the phone has first been online for CATCH_UP_S in a row, from `t`."""
        while (t := self.script.next_online(phone, t)) < NEVER:
            end = self.script.window_end(phone, t)
            if t + CATCH_UP_S < end:
                return self.script.next_online(phone, t + CATCH_UP_S)
            t = end
        return NEVER

    def _holders(self, write: Record) -> dict[str, float]:
        saved = self.history.first["saved"].get(write["line"])
        return self.history.held[saved["fact"]] if saved else {}

    def _returns(self) -> Iterator[tuple[float, float]]:
        """For each return to waiting notes: how long until it held all, and the link's part."""
        owed: dict[str, list[tuple[float, float, int]]] = defaultdict(list)
        for write in self.notes:
            identity = self.script.identities[write["identity"]]
            ready, holders = self._stayed(write["phone"], write["at"]), self._holders(write)
            for phone in identity["guardians"] + identity.get("friends", []):
                owed[phone].append((ready, holders.get(phone, NEVER), write.get("bytes", 0)))
        for phone, notes in owed.items():
            windows = self.script.windows[phone]
            for left, (start, end) in zip([0, *(end for _, end in windows)], windows):
                stays = min(end, self.script.end) - start >= CATCH_UP_S
                if start - left >= AWAY_S and stays and not self.script.faults[phone]:
                    waiting = [(held, n) for ready, held, n in notes if ready <= start <= held]
                    if waiting:
                        took = max(held for held, _ in waiting) - start - self.slack
                        yield took, sum(size for _, size in waiting) / self._link(phone)[0]

    def _last_saves(self) -> Iterator[bool]:
        for write in self.notes:
            identity = self.script.identities[write["identity"]]
            if any(fault["do"] == "lose" for fault in self.script.faults[write["phone"]]):
                guardians, ready = identity["guardians"], self._stayed(write["phone"], write["at"])
                able = sum(self._stayed(g, ready) < self.script.end for g in guardians)
                if able >= identity["threshold"]:
                    yield len(self._holders(write).keys() & guardians) >= identity["threshold"]


def read_expect(path: str) -> Record:
    """Refuses what it does not understand, since a mistyped name would check nothing."""
    with open(path, encoding="utf-8-sig") as file:
        expect = json.load(file)
    if not isinstance(expect, dict) or expect.keys() - {"done", "not_done", "one_of"}:
        raise ValueError('it must be an object with only "done", "not_done" and "one_of"')
    groups = expect.get("one_of", [])
    for lines in [expect.get("done", []), expect.get("not_done", [])] + (
        groups if isinstance(groups, list) else [groups]
    ):
        if not isinstance(lines, list) or not all(isinstance(n, int | float) for n in lines):
            raise ValueError(f"{json.dumps(lines)} is not a list of line numbers")
    return expect


def least(text: str) -> tuple[str, float]:
    name, value = text.split("=")
    return name, float(value)


def too_late(figures: Record, share: float) -> Iterator[str]:
    """With pushes, both shares must reach `share`. One of no saves does not."""
    names = ["on_time", "woken_on_time"] if "woken_due" in figures else ["on_time"]
    if any(figures.get(name, 0) < share for name in names):
        yield f"under {share:.1%} of saves were acknowledged on time"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("script")
    parser.add_argument("history", nargs="+")
    parser.add_argument("--slack", type=float, default=0, help="script seconds that hosts may lag")
    parser.add_argument("--expect", help='JSON file of lines: "done", "not_done", "one_of"')
    parser.add_argument("--min-on-time", type=float, help="fail below this share, such as 0.99")
    parser.add_argument("--links", action="store_true", help="mbit and rtt_ms applied, as in sim")
    parser.add_argument(
        "--min",
        type=least,
        action="append",
        default=[],
        metavar="FIGURE=SHARE",
        help="fail below this, or if the figure is missing",
    )
    args = parser.parse_args()

    script, history = Script(args.script), History(args.history)
    check = Checker(script, history, args.slack)
    has_pushes = any(step["do"] == "pushes" for step in script.steps.values())
    figures = measure(script, history, args.slack)
    figures |= measure_pushes(script, history) if has_pushes else {}
    wakes, unexplained = check.sort_wakes()
    script.add_wakes(wakes)
    figures |= measure_woken(script, history, args.slack) if has_pushes else {}
    figures |= Pace(script, history, args.slack, args.links).figures()
    checks = [check.answered(), check.durable(), check.identical(), check.forward_only()]
    checks += [check.one_commit(), check.recovery()]
    if args.expect:
        try:
            checks.append(check.expected(read_expect(args.expect)))
        except (OSError, ValueError) as error:
            parser.error(f"{args.expect}: {error}")
    violations = unexplained + [violation for promise in checks for violation in promise]
    violations += [f"{k} is under {low}" for k, low in args.min if figures.get(k, -1) < low]
    violations += too_late(figures, args.min_on_time) if args.min_on_time else []

    for violation in violations[:30]:
        print(violation)
    shown = {name: f"{value:.6g}" for name, value in figures.items()}
    share = shown.pop("on_time", "none")
    print(f"violations={len(violations)} on_time={share}", *(f"{k}={v}" for k, v in shown.items()))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
