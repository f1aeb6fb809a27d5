"""Checks that no status, chain or history goes back, on any phone and in any phase."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from .record import Entry, where

PHASES = ("draft", "invited", "recovering", "catching_up", "active", "seat_lost", "removed")


def went_back(events: dict[str, list[Entry]], answers: dict[str, list[Entry]]) -> Iterator[str]:
    yield from _statuses(answers["status"])
    chains = [(call, call["words"][1], len(call["out"]["commits"])) for call in answers["chain"]]
    for call, count, before in _with_highest_before(chains):
        if count < before:
            yield f"{where(call)} has a chain of {count} commits after {before}"
    histories: dict[str, set[str]] = defaultdict(set)
    for call in (call for call in events["history"] if call["code"] == 0):
        versions = (version for entry in call["out"]["keys"] for version in entry["versions"])
        facts = {version["fact"] for version in versions if version["state"] == "acknowledged"}
        if gone := histories[call["node"]] - facts:
            yield f"{where(call)} has lost {len(gone)} versions from its history"
        histories[call["node"]] |= facts
    done = {(event["phase"], event["kind"]) for event in events["put_back"]}
    for phase in PHASES:
        for kind in ("restore_data", "restore_home"):
            if (phase, kind) not in done:
                yield f"the run had no {kind} from the phase {phase}"


def _statuses(calls: list[Entry]) -> Iterator[str]:
    shown = [(c, one) for c in calls for one in (c["out"]["own"], *c["out"]["held"]) if one]
    known = [(call, status) for call, status in shown if status["epoch"] is not None]
    epochs = [(call, status["journal"], status["epoch"]) for call, status in known]
    for call, epoch, before in _with_highest_before(epochs):
        if epoch < before:
            yield f"{where(call)} is in epoch {epoch} after {before}"
    drafts = [(call, status["journal"], int(status["phase"] != "draft")) for call, status in shown]
    for call, is_founded, was_founded in _with_highest_before(drafts):
        if is_founded < was_founded:
            yield f"{where(call)} is a draft again"
    rosters: dict[tuple[str, int], Any] = {}
    removed: dict[tuple[str, str], tuple[float, int]] = {}
    for call, status in known:
        journal, epoch = status["journal"], status["epoch"]
        roster = [(member["role"], member["phone"]) for member in status["members"]]
        if roster and status["phase"] != "draft":
            if rosters.setdefault((journal, epoch), roster) != roster:
                yield f"{where(call)} shows another roster for epoch {epoch}"
            if status["phase"] == "removed":
                removed[call["node"], journal] = call["end"], epoch
        end, left = removed.get((call["node"], journal), (0, -1))
        if status["phase"] == "active" and end < call["start"] and epoch <= left:
            yield f"{where(call)} is active in epoch {epoch}, after it was removed"


def _with_highest_before(shown: list[tuple[Entry, str, int]]) -> Iterator[tuple[Entry, int, int]]:
    """Each number, with the highest that its phone had given for that journal when it was asked."""
    rises: dict[tuple[str, str], list[tuple[float, int]]] = defaultdict(lambda: [(-1, 0)])
    for call, journal, number in shown:
        seen = rises[call["node"], journal]
        yield call, number, max(earlier for end, earlier in seen if end < call["start"])
        if number > seen[-1][1]:
            seen.append((call["end"], number))
