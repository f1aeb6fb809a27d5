"""Two yeses before a rival commit and one after it must not add up to three."""

from __future__ import annotations

import time

from ..common import until
from ..world import World
from .person import FINISHED, THRESHOLD, Person, insist


def deal_against_a_rival(w: World) -> None:
    person = Person(w, "dealer")
    person.found()
    late, *early = w.r.sample(person.seated(), THRESHOLD)
    insist(person.lead, "guardians", "deal")
    first = until(w, "the deal has a code", person.open_codes)
    for g in early:
        insist(g, "approve", *first, of=person.name)
    insist(person.devices[1], "rotate", "--wait")
    second = until(w, "the deal has a new code", lambda: person.open_codes() - first)
    insist(late, "approve", *second, of=person.name)
    time.sleep(2)
    w.expect("consent", "the deal is open", person.states(person.lead)[-1] not in FINISHED)
    person.finish()
    person.leave()
