"""A lie for each check of claim_checks.py."""

from __future__ import annotations

import copy

from .checker import NO_LOGS
from .common import Entry, Lies

Record = list[Entry]


def calls(es: Record, word: str) -> list[Entry]:
    return [c for c in es if c["e"] == "call" and c["a"][0] == word and c["rc"] == 0]


def histories(es: Record) -> list[Entry]:
    return [c for c in calls(es, "list") if c["scope"] == "history"]


def hide(es: Record, facts: set[str]) -> None:
    for view in histories(es):
        for versions in view["out"].values():
            versions[:] = [v for v in versions if v[0] not in facts]


def part_batches(es: Record) -> None:
    hide(es, {next(iter(c["out"]["facts"].values()))[:12] for c in calls(es, "apply")})


def leave_keys_out(es: Record) -> None:
    for c in calls(es, "changes"):
        c["out"]["keys"] = c["out"]["keys"] and c["out"]["keys"][1:]


def claim_to_be_complete(es: Record) -> None:
    """Each wake does, also one that got nothing."""
    for c in (c for c in es if c["e"] == "call" and c["a"][0] == "sync" and c["out"]):
        c["out"]["complete"] = {"age_s": -1, "lacks_large_values": False}


def last_look_up(es: Record) -> Entry:
    return [c for c in es if c["e"] == "call" and c["a"][0] == "keys" and c["out"]][-1]


def look_up_again(es: Record, **out: object) -> None:
    """At the end, after the recoveries."""
    es.append(c := copy.deepcopy(last_look_up(es)))
    c.update(t0=es[-2]["t"] + 1, t=es[-2]["t"] + 1, day=es[-2]["day"], kept=True)
    c["out"].update(out)


def date_old_keys_today(es: Record) -> None:
    look_up_again(es, as_of=es[0]["wall_s"] + es[-1]["t"] + es[-1]["day"] * 86400)


def forget_the_state(es: Record) -> None:
    last_look_up(es)["kept"] = True
    look_up_again(es, epoch=-1)


def fail_a_look_up(es: Record, cause: str, has_state: bool) -> None:
    last_look_up(es)["kept"] = True
    look_up_again(es)
    error = (
        f'{{"error":{{"kind":"failed","message":"no mailbox has shown that identity: {cause}"}}}}'
    )
    es[-1].update(rc=1, out=None, err=error, kept=has_state)


def hide_confirmed(es: Record) -> None:
    hide(es, {c["out"]["fact"][:12] for c in calls(es, "put") if c["key"] == "probe/10"})


def catch_up_with_one_site(es: Record) -> None:
    span = next(e for e in es if e["e"] == "no_two_sites")
    wakes = (c for c in es if c.get("probe") and c["a"][0] == "sync" and c["t0"] > span["t0"])
    (wake := next(wakes)).update(rc=0)
    wake["out"].update(caught_up=True, got=1)


def upload_again(es: Record) -> None:
    next(c for c in calls(es, "sync") if c.get("gives_nothing"))["out"]["sent"] = 200_000


def leak_facts(es: Record) -> None:
    for c in (c for c in calls(es, "status") if c.get("recovering") and c["out"]["own"]):
        c["out"]["own"]["facts"] += 1


def name_no_winner(es: Record) -> None:
    calls(es, "recover")[-1].update(rc=4, out=None, err='{"error":{"kind" lost to the recovery')


def acknowledge_a_removed_device(es: Record) -> None:
    """Its put is made again after the recovery, and no view lists it."""
    es.append(c := copy.deepcopy(calls(es, "put")[0]))
    c.update(t0=es[-2]["t"] + 1, t=es[-2]["t"] + 1, key="late")
    c["out"].update(fact="d" * 64, state="acknowledged")
    es[:] = [e for e in es if e["e"] != "recovered"]


def cut_guardians_off(es: Record) -> None:
    """Every phone, for good, from the first calm on."""
    es[:] = [e for e in es if e.get("kind") not in ("cut", "mend")]
    calm = next(e for e in es if e["e"] == "calm")
    cut = {"e": "fault", "kind": "cut", "all": True, "mode": "mute", "t": calm["t"], "day": 0}
    es += [cut | {"n": e["n"]} for e in es if e["e"] == "phone"]


def claim_lies(has: list[str]) -> Lies:
    lies: Lies = [
        ("not complete", claim_to_be_complete),
        ("partial recovery", leak_facts),
        ("refusal", name_no_winner),
        ("removed device", acknowledge_a_removed_device),
        ("logs spent too soon", lambda es: calls(es, "put")[0].update(err=NO_LOGS)),
    ]
    lies += [("acknowledged early", cut_guardians_off)] * ("listen" not in has)
    by_feature: dict[str, Lies] = {
        "apply": [("batch in part", part_batches)],
        "changes": [("changes", leave_keys_out)],
        "look_ups": [
            ("wrong keys", lambda es: last_look_up(es)["out"]["kids"].append("0")),
            ("as_of", date_old_keys_today),
            ("keys went back", forget_the_state),
            ("failed with no fault", lambda es: fail_a_look_up(es, "r is unreachable", True)),
            ("failed with no fault", lambda es: fail_a_look_up(es, "r has another key", False)),
        ],
        "blackouts": [
            ("one site confirmed", catch_up_with_one_site),
            ("uploaded again", upload_again),
        ],
        "outages": [
            ("answer lacks a confirmed save", hide_confirmed),
            *[("uploaded again", upload_again)] * ("cell" in has),
            (
                "stall with one site away",
                lambda es: next(e for e in es if e.get("must_go_on")).update(rc=5),
            ),
        ],
        "kept_batch": [
            (
                "batch in part",
                lambda es: next(e for e in es if e.get("what") == "what is kept")["got"].popitem(),
            )
        ],
        "drafts": [
            (
                "draft's backup",
                lambda es: next(e for e in es if e.get("rule") == "draft's backup").update(got=0),
            )
        ],
    }
    return lies + [lie for feature in has for lie in by_feature.get(feature, [])]
