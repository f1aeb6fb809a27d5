"""Shows that the checker can fail: each lie, told in a real record, must be caught."""

import json
from collections.abc import Callable, Iterator

from .check import PHONE_BYTES_MAX, Checker
from .overload import Overload
from .record import Entry


def missed_lies(entries: list[Entry]) -> Iterator[str]:
    """Each phone keeps only its last list, which is much quicker to check."""
    lists = [e for e in entries if e["event"] == "call" and e["words"][0] == "list"]
    last = {view["node"]: view for view in lists if view["code"] == 0}
    dropped = {id(view) for view in lists} - {id(view) for view in last.values()}
    text = json.dumps([entry for entry in entries if id(entry) not in dropped])
    honest = {line.partition(": ")[2] for line in Checker(json.loads(text)).violations()}
    is_slow = any(entry["event"] == "slow" for entry in entries)
    for lie, promise in LIES + (SLOW_LIES if is_slow else []):
        doctored = json.loads(text)
        lie(Checker(doctored), doctored)
        if not set(getattr(Checker(doctored), promise)()) - honest:
            yield f"checker: `{promise}` missed the lie `{lie.__name__}`"


def acknowledge_without_quorum(record: Checker, entries: list[Entry]) -> None:
    write = record.acknowledged[0]
    start, end = write.call["start"] - 0.01, write.acknowledged_s + 0.01
    entries.append(
        {"event": "no_quorum", "start": start, "end": end, "owners": [write.call["owner"]]}
    )


def lose_a_value(record: Checker, _: list[Entry]) -> None:
    end = record.events["restored"][-1]
    owed = (w for w in record.acknowledged if w.acknowledged_s == w.call["end"])
    key = next(w.key for w in owed if w.call["owner"] == end["owner"] and "once/" in w.key)
    for view in record.answers["list"]:
        if view["node"] == end["node"]:
            view["out"]["keys"] = [one for one in view["out"]["keys"] if one["key"] != key]


def change_bytes(record: Checker, _: list[Entry]) -> None:
    record.answers["get"][-1]["out"]["digest"] = "0"


def copy_an_acknowledged_save(record: Checker, _: list[Entry]) -> None:
    direct = {w.fact for w in record.acknowledged if w.acknowledged_s == w.call["end"]}
    listed = (one for view in record.answers["list"] for one in view["out"]["keys"])
    versions = (version for one in listed if "once/" in one["key"] for version in one["versions"])
    next(version for version in versions if version["fact"] in direct)["fact"] = "a copy"


def go_backward(record: Checker, entries: list[Entry]) -> None:
    view = record.answers["list"][-1]
    entries.append(view | {"start": view["end"] + 1, "end": view["end"] + 2, "out": {"keys": []}})


def show_an_old_epoch(record: Checker, entries: list[Entry]) -> None:
    call = next(one for one in reversed(record.answers["status"]) if one["out"]["own"])
    own = call["out"]["own"] | {"phase": "seat_lost", "epoch": call["out"]["own"]["epoch"] - 1}
    later = {"start": call["end"] + 1, "end": call["end"] + 2, "out": call["out"] | {"own": own}}
    entries.append(call | later)


def forget_history(record: Checker, entries: list[Entry]) -> None:
    call = next(one for one in reversed(record.events["history"]) if one["code"] == 0)
    entries.append(call | {"out": {"keys": []}})


def catch_up_while_cut_off(record: Checker, entries: list[Entry]) -> None:
    for sync in record.answers["sync"]:
        span = {"node": sync["node"], "start": sync["start"] - 0.01, "end": sync["end"] + 0.01}
        entries.append({"event": "cut_off", **span})


def fork_the_chain(record: Checker, _: list[Entry]) -> None:
    record.answers["chain"][-1]["out"]["commits"][0]["proposal"]["motion"] = "another"


def let_losers_win(record: Checker, _: list[Entry]) -> None:
    for call in record.answers["operations"]:
        for operation in call["out"].get("operations", []):
            operation |= {"state": "done", "prior": operation["prior"] or "none"}


def name_no_winner(record: Checker, _: list[Entry]) -> None:
    for call in record.answers["operations"]:
        for operation in call["out"].get("operations", []):
            operation["why"] = "it lost"


def drop_approvals(record: Checker, _: list[Entry]) -> None:
    for call in record.calls["approve"]:
        call["node"] = "guardian-0"


def swell(record: Checker, _: list[Entry]) -> None:
    record.events["memory"][-1]["peak_bytes"] = 1 << 30


def drop_an_archived_key(record: Checker, _: list[Entry]) -> None:
    heirs = {event["node"] for event in record.events["restored"]}
    for call in record.events["archive"]:
        if call["node"] in heirs and call["out"]:
            call["out"]["batches"] = {batch: n - 1 for batch, n in call["out"]["batches"].items()}


def carry_a_yes_over(record: Checker, _: list[Entry]) -> None:
    for call in record.answers["requests"]:
        for request in call["out"].get("requests", []):
            request["approvals"] += 2


def catch_up_early(record: Checker, _: list[Entry]) -> None:
    claim = next(one for one in Overload(record.events).claims() if one.before < one.owed)
    claim.after["facts"] = claim.owed - 1


def acknowledge_in_the_crowd(record: Checker, _: list[Entry]) -> None:
    Overload(record.events).looks["crowd-0"][-1]["out"]["own"]["facts"] += 1


def swell_in_the_crowd(record: Checker, _: list[Entry]) -> None:
    event = next(one for one in record.events["memory"] if one["node"] == "crowd-0")
    event["peak_bytes"] = PHONE_BYTES_MAX + 1


def lose_a_seat_in_a_move(record: Checker, _: list[Entry]) -> None:
    for event in record.events["moved"]:
        event["after"] |= {"own": None, "held": []}


def delete_a_live_identity(record: Checker, _: list[Entry]) -> None:
    own = next(one["out"]["own"] for one in record.answers["status"] if one["out"]["own"])
    own["phase"] = "deleted"


Lies = list[tuple[Callable[[Checker, list[Entry]], None], str]]
SLOW_LIES: Lies = [
    (catch_up_early, "overload"),
    (acknowledge_in_the_crowd, "overload"),
    (swell_in_the_crowd, "bounded"),
]
LIES: Lies = [
    (acknowledge_without_quorum, "durable"),
    (lose_a_value, "recovery"),
    (change_bytes, "forward"),
    (copy_an_acknowledged_save, "forward"),
    (go_backward, "forward"),
    (show_an_old_epoch, "forward"),
    (forget_history, "forward"),
    (catch_up_while_cut_off, "claims"),
    (fork_the_chain, "one_commit"),
    (name_no_winner, "one_commit"),
    (let_losers_win, "recovery"),
    (drop_approvals, "recovery"),
    (swell, "bounded"),
    (drop_an_archived_key, "archive"),
    (carry_a_yes_over, "consent"),
    (lose_a_seat_in_a_move, "moved"),
    (delete_a_live_identity, "deleted"),
]
