"""More checks of the record, for what the scenes bring about. Each yields a rule and a text."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from .common import PHASES, PUT_BACKS, Entry

Index = Mapping[str, list[Entry]]
Found = Iterator[tuple[str, str]]
QUORUM = 3
REFUSED = 4
SHORTEST_WAIT_DAYS = 30


def violations(of: Index, calls: Index) -> Found:
    """`of` has the events by kind, and `calls` the calls by their first word."""
    for check in (expectations, phases, listings, consent, moves, deletion, overload):
        yield from check(of, calls)


def answered(calls: list[Entry]) -> list[Entry]:
    return [c for c in calls if c["rc"] == 0]


def journals(status: Entry) -> list[Entry]:
    return [j for j in (status["own"], *status["held"]) if j and j["I"]]


def where(e: Entry) -> str:
    return f"{e['n']} at {e['t']}"


def expectations(of: Index, _: Index) -> Found:
    for e in of["expected"]:
        if e["got"] != e["wanted"]:
            yield e["rule"], f"{e['what']}, at {e['t']}: {e['got']}, and not {e['wanted']}"


def phases(of: Index, calls: Index) -> Found:
    """No chain or phase goes back, whichever copy of a phone has come back."""
    longest: dict[tuple[str, str], int] = defaultdict(int)
    for c in answered(calls["chain"]):
        if (count := len(c["out"])) < (before := longest[c["n"], c["of"]]):
            yield "chain went back", f"{where(c)} has {count} commits after {before}"
        longest[c["n"], c["of"]] = max(count, before)
    founded: set[tuple[str, str]] = set()
    removed: dict[tuple[str, str], int] = {}
    for c in answered(calls["status"]):
        for j in journals(c["out"]):
            seat = c["n"], j["I"]
            if j["phase"] != "draft":
                founded.add(seat)
            elif seat in founded:
                yield "draft again", where(c)
            if j["phase"] == "removed" and j["members"]:
                removed[seat] = j["epoch"]
            elif j["phase"] == "active" and j["epoch"] <= removed.get(seat, -1):
                yield "active after removal", f"{where(c)}, in epoch {j['epoch']} of {j['I']}"
    if "phases" in of["profile"][0]["has"] and of["restored"]:
        done = {(e["phase"], e["kind"]) for e in of["put_back"]}
        for phase, kind in sorted({(p, k) for p in PHASES for k in PUT_BACKS} - done):
            yield "not tried", f"{kind} from the phase {phase}"


def listings(_: Index, calls: Index) -> Found:
    for c in answered(calls["list"]):
        keys = list(c["out"])
        if keys != sorted(keys) or not all(key.startswith(c["prefix"]) for key in keys):
            yield "listing", f"{where(c)} has keys out of order, or outside {c['prefix'][:40]!r}"


def consent(_: Index, calls: Index) -> Found:
    """A yes counts only for the code that was typed. After a wait, a release or an end may need none (R17, R18)."""
    yeses = defaultdict(list)
    for c in calls["approve"]:
        yeses[c["a"][1]].append(c)
    for c in answered(calls["requests"]):
        for q in c["out"].get("requests", []):
            said = {yes["n"] for yes in yeses[q["code"]] if yes["t0"] < c["t"]}
            needs_yeses = q["subject"] != "end" and "release" not in q["subject"]
            if (needs_yeses or c["day"] < SHORTEST_WAIT_DAYS) and q["approvals"] > len(said):
                yield "yeses", f"{where(c)} counts {q['approvals']} of {len(said)}"


def moves(of: Index, _: Index) -> Found:
    for e in of["moved"]:
        if journals(e["left"]):
            yield "R19 move", f"{where(e)}: the old phone still has its journals"
        if e["after"]["phone"] != e["before"]["phone"]:
            yield "R19 move", f"{where(e)}: the new phone has another key"
        arrived = {j["I"]: j["phase"] for j in journals(e["after"])}
        for j in journals(e["before"]):
            # Reading all of the store may find damage that the old phone had not met.
            both = j["phase"], arrived.get(j["I"])
            if both[0] != both[1] and "catching_up" not in both:
                yield "R19 move", f"{where(e)} was {both[0]} for {j['I']}, and arrived {both[1]}"
    for c in of["call"]:
        if c.get("forbidden") and c["rc"] != REFUSED:
            yield "R19 move", f"{where(c)}: `{c['a'][0]}`, which the move forbids, gave {c['rc']}"


def deletion(of: Index, calls: Index) -> Found:
    """Nothing is deleted before its time, and no phone that has said so shows a value again."""
    ends = {e["I"]: e["t"] for e in of["may_end"]}
    said: dict[tuple[str, str], float] = {}
    for c in answered(calls["status"]):
        for j in (j for j in journals(c["out"]) if j["phase"] == "deleted"):
            said.setdefault((c["n"], j["I"]), c["t"])
            if c["t"] < ends.get(j["I"], 1e9):
                yield "deleted early", f"{where(c)} has deleted {j['I']}"
    for c in answered(calls["list"] + calls["get"]):
        if c["t0"] > said.get((c["n"], c["I"]), 1e9) and c["out"]:
            yield "deleted value shows", where(c)


class Claim(NamedTuple):
    """A wake that said it had caught up, and what it held of one journal before and after."""

    sync: Entry
    owed: int
    before: Entry
    after: Entry


def crowd_looks(calls: Index) -> dict[str, list[Entry]]:
    looks = defaultdict(list)
    for c in answered(calls["status"]):
        if c.get("crowd"):
            looks[c["n"]].append(c)
    return looks


def held(look: Entry, owner: str) -> Entry:
    return next((j for j in look["out"]["held"] if j["I"] == owner), {"facts": 0})


def acknowledged(look: Entry) -> int:
    return int(look["out"]["own"]["facts"] - look["out"]["own"]["pending_facts"])


def claims(of: Index, calls: Index) -> Iterator[Claim]:
    """In a rush every relay is in reach, and none that the owners had used has been down.

    Phones meet only through mailboxes, so one of those holds what was newly acknowledged.
    """
    looks = crowd_looks(calls)

    def owed_by(owner: str, t: float) -> int:
        return max((acknowledged(look) for look in looks[owner] if look["t"] < t), default=0)

    for rush in of["rush"]:
        for c in answered(calls["sync"]):
            if c.get("crowd") and rush["back"] < c["t0"] and c["t"] < rush["t"]:
                before = [look for look in looks[c["n"]] if look["t"] <= c["t0"]][-1]
                after = next(look for look in looks[c["n"]] if look["t0"] >= c["t"])
                for j in before["out"]["held"]:
                    if (owed := owed_by(j["I"], c["t0"])) > owed_by(j["I"], rush["t0"]):
                        yield Claim(c, owed, j, held(after, j["I"]))


def overload(of: Index, calls: Index) -> Found:
    """No disk of the crowd is harmed, so a guardian's next look shows all that it had."""
    looks = crowd_looks(calls)
    for owner, own in looks.items():
        guardians = [theirs for theirs in looks.values() if held(theirs[-1], owner)["facts"]]
        for look in own:
            nexts = [next((x for x in g if x["t"] > look["t"]), g[-1]) for g in guardians]
            holders = sum(held(x, owner)["facts"] >= acknowledged(look) for x in nexts)
            if acknowledged(look) and holders < QUORUM:
                yield "acknowledged by too few", f"{where(look)}: {holders} guardians held it"
    found = list(claims(of, calls))
    for claim in found:
        if (lacking := claim.owed - claim.after["facts"]) > 0:
            text = f"{where(claim.sync)} lacks {lacking} acknowledged facts of {claim.before['I']}"
            yield "caught up in a rush", text
    if of["rush"]:
        if not any(claim.before["facts"] < claim.owed for claim in found):
            yield "not tried", "no phone that was behind caught up while the relays were slow"
        if not any(rush["busy"] for rush in of["rush"]):
            yield "not tried", "no relay answered `busy` in any rush, so they were no overload"
        if unmeasured := looks.keys() - {e["n"] for e in of["memory"]}:
            yield "not tried", f"the memory of {sorted(unmeasured)} was never measured"
