"""Checks a record against the promises. It knows only what clients sent and got back."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

from . import deletion, moves
from .overload import Overload
from .record import Entry, where
from .shown import went_back

PHONE_BYTES_MAX = 64 << 20
RELAY_BYTES_MAX = 256 << 20
HARMS = ("wipe", "flip", "tear", "restore_data", "restore_home")
# These codes say that nothing was saved. After any other failure, a save may have happened.
NOT_SAVED = (2, 3, 4, 6)
NEVER = "never be acknowledged"
NO_LOGS = "can start no more logs"
# A seat has 32 logs. It starts two, and two more after each harm to its disk.
LOGS_SPENT_HARMS = 16
# Up to this release, a repair saved writes again by itself. Later ones leave them as orphans (R14).
LAST_THAT_COPIES = [0, 7, 0]


@dataclass(eq=False)
class Write:
    call: Entry
    fact: str | None
    acknowledged_s: float = math.inf

    @cached_property
    def key(self) -> str:
        return str(self.call["words"][1])

    @cached_property
    def is_put(self) -> bool:
        return bool(self.call["words"][0] == "put")

    def __str__(self) -> str:
        verb = self.call["words"][0]
        return f"{verb} {self.key} on {where(self.call)} (fact {str(self.fact)[:8]})"


class Checker:
    """Each public method but the last two yields the violations of one promise."""

    def __init__(self, entries: list[Entry]) -> None:
        self.events: dict[str, list[Entry]] = defaultdict(list)
        self.calls: dict[str, list[Entry]] = defaultdict(list)
        self.answers: dict[str, list[Entry]] = defaultdict(list)
        for entry in entries:
            self.events[entry["event"]].append(entry)
        for call in self.events["call"]:
            self.calls[call["words"][0]].append(call)
            if call["code"] == 0:
                self.answers[call["words"][0]].append(call)
        self.writes: dict[tuple[str, str], list[Write]] = defaultdict(list)
        self.deletes: dict[tuple[str, str], list[Write]] = defaultdict(list)
        self.facts: dict[str, Write] = {}
        for call in self.calls["put"] + self.calls["delete"]:
            if call["code"] not in NOT_SAVED or NEVER in call["error"]:
                write = Write(call, call["out"] and call["out"]["fact"])
                self.writes[call["owner"], write.key].append(write)
                if not write.is_put:
                    self.deletes[call["owner"], write.key].append(write)
                if write.fact:
                    self.facts[write.fact] = write
                    if call["out"]["state"] == "acknowledged":
                        write.acknowledged_s = call["end"]
        self.copies: dict[str, Write] = {}
        self.unknown: list[str] = []
        self.views = [(call, self._shown(call)) for call in self.answers["list"]]
        self.acknowledged = [w for w in self.facts.values() if w.acknowledged_s < math.inf]

    def durable(self) -> Iterator[str]:
        for write in self.acknowledged:
            if NEVER in write.call["error"]:
                yield f"{write} was acknowledged, after its client was told that it never would be"
            for span in (s for s in self.events["no_quorum"] if write.call["owner"] in s["owners"]):
                if span["start"] < write.call["start"] and write.acknowledged_s < span["end"]:
                    yield f"{write} was acknowledged with two guardians in reach"
            for removal in self.events["removed"]:
                direct = (write.call["out"] or {}).get("state") == "acknowledged"
                is_late = write.call["start"] > removal["end"]
                if removal["node"] == write.call["node"] and is_late and direct:
                    yield f"{write} was acknowledged after its device was removed"
        for end in self.events["restored"]:
            gets = [call for call in self.answers["get"] if call["node"] == end["node"]]
            read = {self._known(call["out"]["version"]["fact"]) for call in gets}
            views = [shown for view, shown in self.views if view["node"] == end["node"]]
            for write in set().union(*views[-1].values()):
                if write not in read:
                    yield f"{write} is listed after the disaster, but was not read"

    def forward(self) -> Iterator[str]:
        yield from self.unknown
        for call in self.answers["get"]:
            version, key = call["out"]["version"], call["words"][1]
            write = self._identify(call, key, version)
            if write is None or write.call["digest"] != call["out"]["digest"]:
                yield f"{where(call)} read bytes of {key} that nobody had saved"
        for node in {view["node"] for view, _ in self.views}:
            yield from self._forward_on(node)
        yield from went_back(self.events, self.answers)

    def claims(self) -> Iterator[str]:
        """A phone that is cut off has not caught up, and `wait` leaves no save unacknowledged."""
        for sync in self.answers["sync"]:
            for span in self.events["cut_off"]:
                is_within = span["start"] < sync["start"] and sync["end"] < span["end"]
                if span["node"] == sync["node"] and is_within and self._has_a_seat(sync):
                    yield f"{where(sync)} said that it had caught up while it was cut off"
        for wait in (wait for wait in self.answers["wait"] if not self._was_harmed(wait)):
            later = (v for v in self.views if v[0]["node"] == wait["node"])
            view = next((view for view in later if view[0]["start"] > wait["end"]), None)
            for write in self.facts.values():
                is_before = write.call["node"] == wait["node"] and write.call["end"] < wait["start"]
                if view and is_before and write.call["code"] == 0:
                    for lack in self._includes(*view, write):
                        yield f"after `wait` at {wait['end']:.1f} s, {lack}"

    def one_commit(self) -> Iterator[str]:
        proposals: dict[str, set[str]] = defaultdict(set)
        for call in self.answers["chain"]:
            for commit in call["out"]["commits"]:
                proposals[commit["proposal"]["prior"]].add(json.dumps(commit["proposal"]))
        for prior, distinct in proposals.items():
            if len(distinct) > 1:
                yield f"{len(distinct)} commits on prior state {prior[:12]}"
        winners: dict[str, set[tuple[str, int]]] = defaultdict(set)
        states: dict[tuple[str, int], set[str]] = defaultdict(set)
        for call, operation in self._operations():
            states[call["node"], operation["operation"]].add(operation["state"])
            if operation["state"] == "done":
                winners[operation["prior"]].add((call["node"], operation["operation"]))
        for prior, done in winners.items():
            if len(done) > 1:
                yield f"{sorted(done)} are all done on prior state {prior[:12]}"
        for name, seen in states.items():
            if {"done", "refused"} <= seen:
                yield f"operation {name} was both done and refused"
        yield from self._refusals({node for done in winners.values() for node, _ in done})

    def recovery(self) -> Iterator[str]:
        requests = {c["node"]: c for c in self.answers["recover"] if len(c["words"]) > 1}
        done = {call["node"] for call, one in self._operations() if one["state"] == "done"}
        winners = Counter(requests[node]["words"][1] for node in done & requests.keys())
        yield from (f"{n} recoveries won from one link" for n in winners.values() if n > 1)
        thresholds = {event["owner"]: event["threshold"] for event in self.events["founded"]}
        for node, request in requests.items():
            code = request["out"]["code"]
            approvers = {call["node"] for call in self.calls["approve"] if call["words"][1] == code}
            views = [(view, shown) for view, shown in self.views if view["node"] == node]
            has_read = views or any(call["node"] == node for call in self.answers["get"])
            if has_read and node not in done:
                yield f"{node} read data, but its recovery was never done"
            if len(approvers) < thresholds[request["owner"]]:
                statuses = (c["out"]["own"] for c in self.answers["status"] if c["node"] == node)
                if has_read or node in done or any(own and own["facts"] for own in statuses):
                    yield f"{node} got something from only {len(approvers)} guardians"
            for view, shown in views[:1] + views[-1:]:
                for write in self.acknowledged:
                    is_direct = (write.call["out"] or {}).get("state") == "acknowledged"
                    is_owed = write.acknowledged_s < request["start"] or (
                        is_direct and write.call["end"] < view["start"]
                    )
                    is_older = self._born(write.call["node"]) < request["start"]
                    if write.call["owner"] == request["owner"] and is_owed and is_older:
                        yield from self._includes(view, shown, write)

    def archive(self) -> Iterator[str]:
        """Batches of keys: the right bytes, no fewer than before, and whole where they are owed."""
        answers = [call for call in self.events["archive"] if call["code"] == 0]
        imports = [call for call in answers if call["out"].get("state") == "acknowledged"]
        looks = [call for call in answers if "batches" in call["out"]]
        recovered = {call["node"] for call in self.answers["recover"]}
        for look in looks:
            prefix, shown = look["out"]["prefix"], look["out"]["batches"]
            yield from (f"{where(look)} shows {key[-40:]} wrongly" for key in look["out"]["wrong"])
            owed: Counter[str] = Counter()
            for call in imports:
                is_own = call["node"] == look["node"] and call["end"] < look["start"]
                is_heir = look["node"] in recovered and call["owner"] == look["owner"]
                is_older = self._born(call["node"]) < self._born(look["node"])
                if is_own or (is_heir and is_older and call["end"] < look["start"]):
                    owed[call["out"]["batch"]] = call["out"]["counts"][prefix]
            for old in looks:
                is_same = old["node"] == look["node"] and old["out"]["prefix"] == prefix
                if is_same and old["end"] < look["start"]:
                    owed |= Counter(old["out"]["batches"])
            for batch, lacking in (owed - Counter(shown)).items():
                yield f"{where(look)} lacks {lacking} keys of batch {batch}"
        if not imports:
            yield "no batch was acknowledged"

    def consent(self) -> Iterator[str]:
        """A yes counts only for the code that was typed."""
        yeses: dict[str, list[Entry]] = defaultdict(list)
        for call in self.calls["approve"]:
            yeses[call["words"][1]].append(call)
        for call in self.answers["requests"]:
            for request in call["out"].get("requests", []):
                said = {yes["node"] for yes in yeses[request["code"]] if yes["start"] < call["end"]}
                if request["approvals"] > len(said):
                    yield f"{where(call)} counts {request['approvals']} of {len(said)} yeses"
        for event in self.events["too_few_yeses"]:
            for call, one in self._operations():
                is_it = call["node"] == event["node"] and one["operation"] == event["operation"]
                is_recent = event["end"] - 1 < call["end"] < event["end"]
                if is_it and is_recent and one["state"] == "done":
                    yield f"{where(call)} dealt with yeses from before a rival commit"
        if not self.events["too_few_yeses"]:
            yield "no deal was asked for again after a rival commit"

    def bounded(self) -> Iterator[str]:
        for event in self.events["memory"]:
            bound = RELAY_BYTES_MAX if _kind(event) == "relay" else PHONE_BYTES_MAX
            if event["peak_bytes"] > bound:
                yield f"{where(event)} had used {event['peak_bytes'] >> 20} MiB"
        crowd = {call["node"] for call in self.calls["sync"] if _kind(call) == "crowd"}
        if unmeasured := crowd - {event["node"] for event in self.events["memory"]}:
            yield f"the memory of {len(unmeasured)} phones of the crowd was never measured"
        if self.events["narrow"] and not any(event["count"] for event in self.events["busy"]):
            yield "no relay answered `busy`, so the run was no overload"

    def moved(self) -> Iterator[str]:
        return moves.violations(self.events)

    def deleted(self) -> Iterator[str]:
        return deletion.violations(self.events, self.answers)

    def overload(self) -> Iterator[str]:
        return Overload(self.events).violations()

    def progress(self) -> Iterator[str]:
        yield from (f"never, by {e['end']:.0f} s: {e['what']}" for e in self.events["stalled"])
        yield from (f"{where(e)} had exited with {e['code']}" for e in self.events["died"])
        for call in (
            self.events["call"]
            + self.events["archive"]
            + self.events["crowd"]
            + self.events["moving"]
        ):
            if call["code"] not in range(7) and not self._is_disturbed_save(call):
                yield f"{where(call)}: `{call['words'][0]}` gave {call['code']}: {call['error']}"
        for call in (call for call in self.calls["put"] if NO_LOGS in call["error"]):
            if (harms := self._harms_before(call)) < LOGS_SPENT_HARMS:
                yield f"{where(call)} had no logs left after only {harms} harms to its disk"
        for event in self.events["untold"]:
            yield f"{where(event)} has long been failed, yet {event['owner']} counts on it"
        for event in self.events["late"]:
            yield f"{where(event)}: a wake of every phone did not acknowledge {event['key']}"
        restored = {event["owner"] for event in self.events["restored"] + self.events["deleted"]}
        for owner in {event["owner"] for event in self.events["founded"]} - restored:
            yield f"{owner} was not restored"
        if not self.acknowledged:
            yield "nothing was acknowledged"

    def violations(self) -> list[str]:
        promises = [
            self.durable,
            self.forward,
            self.claims,
            self.one_commit,
            self.archive,
            self.consent,
            self.moved,
            self.deleted,
        ]
        promises += [self.recovery, self.bounded, self.overload, self.progress]
        return list(dict.fromkeys(f"{p.__name__}: {text}" for p in promises for text in p()))

    def figures(self) -> dict[str, int]:
        priors = {o["prior"] for _, o in self._operations() if o["state"] == "done"}
        figures = {"calls": len(self.events["call"]), "acknowledged": len(self.acknowledged)}
        figures |= {"views": len(self.views), "commits": len(priors)}
        figures["recoveries"] = len(
            {c["words"][1] for c in self.calls["recover"] if c["words"][1:]}
        )
        figures |= {name: len(self.events[name]) for name in ("archive", "told", "too_few_yeses")}
        figures |= {name: len(self.answers[name]) for name in ("sync", "wait")}
        figures |= {name: len(self.events[name]) for name in ("put_back", "deleted", "detour")}
        figures["copies"] = len(self.copies)
        figures["busy"] = max((event["count"] for event in self.events["busy"]), default=0)
        for kind in ("phone", "relay", "crowd"):
            if peaks := [e["peak_bytes"] >> 20 for e in self.events["memory"] if _kind(e) == kind]:
                figures[f"{kind}_mib"] = max(peaks)
        figures |= Overload(self.events).figures()
        return figures | Counter(sorted(event["kind"] for event in self.events["fault"]))

    def _refusals(self, winners: set[str]) -> Iterator[str]:
        """A recovery that lost names the code of the one that won from the same link."""
        requests = {c["node"]: c for c in self.answers["recover"] if len(c["words"]) > 1}
        codes = {c["words"][1]: c["out"]["code"] for n, c in requests.items() if n in winners}
        for call, one in self._operations():
            if call["node"] in requests.keys() - winners and one["state"] == "refused":
                code = codes.get(requests[call["node"]]["words"][1], "of no winner")
                if code not in one["why"]:
                    yield f"{call['node']} lost to code {code}, and was told: {one['why']}"

    def _forward_on(self, node: str) -> Iterator[str]:
        """A view includes what the phone had shown or reported, and nothing replaced comes back."""
        views = [(view, shown) for view, shown in self.views if view["node"] == node]
        known = {w: w.call["end"] for w in self.acknowledged if w.call["node"] == node}
        known = {w: end for w, end in known.items() if w.acknowledged_s == end}
        gone: dict[Write, float] = {}
        for view, shown in views:
            for write, since in known.items():
                is_shown = write in shown.get(write.key, ())
                if is_shown and gone.get(write, math.inf) < view["start"]:
                    yield f"{write} came back on {node} after it was replaced"
                if since < view["start"]:
                    yield from self._includes(view, shown, write)
                    if not is_shown:
                        gone.setdefault(write, view["end"])
            for writes in shown.values():
                for write in writes:
                    known.setdefault(write, view["end"])

    def _includes(self, view: Entry, shown: dict[str, set[Write]], write: Write) -> Iterator[str]:
        """The view has this write or one that may have replaced it, and none that it replaced."""
        present = shown.get(write.key, set())
        if write not in present and write.is_put:
            deletes = self.deletes[view["owner"], write.key]
            rivals = [w for w in (*present, *deletes) if w.call["start"] < view["end"]]
            if not any(w.call["end"] > write.call["start"] for w in rivals):
                yield f"{view['node']} lacks the acknowledged {write}"
        for old in present:
            is_before = old.call["end"] < write.call["start"] and old.call["code"] == 0
            is_own = old.call["node"] == write.call["node"]
            if is_before and is_own and not self._was_harmed(write.call):
                yield f"{view['node']} shows {old}, which {write} replaced"

    def _has_a_seat(self, call: Entry) -> bool:
        """Whether it is active before and after. With no journal to follow, nothing is left to do."""
        statuses = [one for one in self.answers["status"] if one["node"] == call["node"]]
        before = [one for one in statuses if one["end"] < call["start"]][-1:]
        after = [one for one in statuses if one["start"] > call["end"]][:1]
        journals = ([one["out"]["own"], *one["out"]["held"]] for one in before + after)
        return sum(any(it and it["phase"] == "active" for it in one) for one in journals) == 2

    def _was_harmed(self, call: Entry) -> bool:
        return any(
            fault["node"] == call["node"] and fault["kind"] in HARMS and fault["end"] < call["end"]
            for fault in self.events["fault"]
        )

    def _is_disturbed_save(self, call: Entry) -> bool:
        """Only a fault amid a save, or earlier damage to its disk, may leave its outcome unknown."""
        if call["code"] != 8 or call["words"][0] not in ("put", "delete", "import"):
            return False
        return any(
            fault["node"] == call["node"]
            and fault["end"] <= call["end"]
            and (fault["end"] >= call["start"] - 1 or fault.get("kind") in ("flip", "tear"))
            for fault in self.events["fault"] + self.events["killed"]
        )

    def _harms_before(self, call: Entry) -> int:
        faults = (f for f in self.events["fault"] if f["node"] == call["node"])
        return sum(f["kind"] in HARMS and f["end"] < call["end"] for f in faults)

    def _born(self, node: str) -> float:
        return float(next(call["end"] for call in self.calls["init"] if call["node"] == node))

    def _shown(self, view: Entry) -> dict[str, set[Write]]:
        shown: dict[str, set[Write]] = {}
        for entry in view["out"]["keys"]:
            for version in entry["versions"]:
                write = self._identify(view, entry["key"], version)
                if write is None:
                    self.unknown.append(f"{view['node']} lists {entry['key']}, which nobody saved")
                    continue
                shown.setdefault(entry["key"], set()).add(write)
                if version["state"] == "acknowledged":
                    write.acknowledged_s = min(write.acknowledged_s, view["end"])
        return shown

    def _identify(self, call: Entry, key: str, version: Entry) -> Write | None:
        """A put that failed halfway gave no fact, so it is known by its key and size."""
        writes = self.writes[call["owner"], key]
        known = self._known(version["fact"])
        for write in [known] if known else reversed(writes):
            is_fit = (
                write.call.get("bytes") == version["bytes"] and write.call["start"] < call["end"]
            )
            if is_fit and write.key == key and write.call["owner"] == call["owner"]:
                if known:
                    return known
                if write.fact is None:
                    write.fact = version["fact"]
                    self.facts[version["fact"]] = write
                    return write
        return None if known else self._original(call, key, version)

    def _known(self, fact: str) -> Write | None:
        return self.facts.get(fact) or self.copies.get(fact)

    def _original(self, call: Entry, key: str, version: Entry) -> Write | None:
        """The put that a repair has saved again as `version`. From now on the two count as one.

        The same phone made both, and its disk was harmed before the put was seen acknowledged.
        """
        programs = self.events["program"]
        if not programs or programs[-1]["version"] > LAST_THAT_COPIES:
            return None
        faults = (f for f in self.events["fault"] if f["node"] == version["device_name"])
        harms = [fault["end"] for fault in faults if fault["kind"] in HARMS]
        read = (get["out"] for get in self.answers["get"])
        digests = {out["digest"] for out in read if out["version"]["fact"] == version["fact"]}
        for write in reversed(self.writes[call["owner"], key]):
            put, until = write.call, min(call["end"], write.acknowledged_s)
            is_same = put["node"] == version["device_name"] and put.get("bytes") == version["bytes"]
            if (
                is_same
                and digests <= {put["digest"]}
                and any(put["start"] < t < until for t in harms)
            ):
                self.copies[version["fact"]] = write
                return write
        return None

    def _operations(self) -> Iterator[tuple[Entry, Entry]]:
        for call in self.answers["operations"]:
            yield from ((call, operation) for operation in call["out"].get("operations", []))


def _kind(entry: Entry) -> str:
    return next((kind for kind in ("relay", "crowd") if entry["node"].startswith(kind)), "phone")
