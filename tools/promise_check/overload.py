"""Checks the record of a run with slow relays: what the crowd's wakes claimed."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .record import Entry

QUORUM = 3


@dataclass
class Claim:
    """A wake that said it had caught up, and what it held of one journal before and after."""

    sync: Entry
    owner: str
    owed: int
    before: int
    after: Entry


class Overload:
    def __init__(self, events: dict[str, list[Entry]]) -> None:
        self.events = events
        crowd = [call for call in events["call"] if call["node"].startswith("crowd")]
        self.syncs = [call for call in crowd if call["words"][0] == "sync"]
        self.looks: dict[str, list[Entry]] = defaultdict(list)
        for call in crowd:
            if call["words"][0] == "status" and call["code"] == 0:
                self.looks[call["node"]].append(call)

    def violations(self) -> Iterator[str]:
        yield from self._durable()
        claims = list(self.claims())
        for claim in claims:
            if (lacking := claim.owed - claim.after["facts"]) > 0:
                where = f"{claim.sync['node']} at {claim.sync['end']:.1f} s"
                yield f"{where} caught up without {lacking} acknowledged facts of {claim.owner}"
        if self.events["slow"] and not any(claim.before < claim.owed for claim in claims):
            yield "no phone that was behind caught up while the relays were slow"
        if self.events["slow"] and not self._refusals():
            yield "no relay answered `busy` in any rush, so they were no overload"

    def figures(self) -> dict[str, int]:
        if not self.events["slow"]:
            return {}
        counts: dict[str, int] = {}
        claims = list(self.claims())
        for calm in self.events["calm"]:
            counts["calm_s"] = round(calm["end"] - calm["start"])
        counts["rush_busy"] = self._refusals()
        counts["crowd_wakes"] = len(self.syncs)
        counts["claims"] = len(claims)
        counts["claims_from_behind"] = sum(claim.before < claim.owed for claim in claims)
        return counts

    def claims(self) -> Iterator[Claim]:
        """In a rush every relay is in reach, and none that the owners had used has been down.

        Phones meet only through mailboxes, so one of those holds what was newly acknowledged.
        """
        for rush in self.events["rush"]:
            for sync in self.syncs:
                is_within = rush["back"] < sync["start"] and sync["end"] < rush["end"]
                if not (is_within and sync["code"] == 0 and sync["out"]["caught_up"]):
                    continue
                looks = self.looks[sync["node"]]
                before = _held([look for look in looks if look["end"] < sync["start"]][-1])
                after = _held(next(look for look in looks if look["start"] > sync["end"]))
                for owner, journal in before.items():
                    owed = self._acknowledged(owner, sync["start"])
                    if owed > self._acknowledged(owner, rush["start"]):
                        held = after.get(owner, {"facts": 0})
                        yield Claim(sync, owner, owed, journal["facts"], held)

    def _durable(self) -> Iterator[str]:
        """No disk of the crowd is harmed, so a guardian's next look shows all that it had."""
        for owner, looks in self.looks.items():
            guardians = [one for one in self.looks.values() if owner in _held(one[-1])]
            for look in looks:
                count = _acknowledged(look)
                nexts = (
                    next((g for g in one if g["end"] > look["end"]), one[-1]) for one in guardians
                )
                holders = sum(_held(one).get(owner, {}).get("facts", 0) >= count for one in nexts)
                if count and holders < QUORUM:
                    yield f"{owner} at {look['end']:.1f} s acknowledged what {holders} guardians held"

    def _refusals(self) -> int:
        return sum(max(0, event["count"]) for event in self.events["refusals"])

    def _acknowledged(self, owner: str, by_s: float) -> int:
        looks = (look for look in self.looks[owner] if look["end"] < by_s)
        return max(map(_acknowledged, looks), default=0)


def _held(look: Entry) -> dict[str, Entry]:
    return {journal["owner"]: journal for journal in look["out"]["held"]}


def _acknowledged(look: Entry) -> int:
    own = look["out"]["own"]
    return int(own["facts"] - own["pending_facts"])
