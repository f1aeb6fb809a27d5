"""No two phones are online together, and one wake of each must acknowledge a save."""

from __future__ import annotations

from ..world import World
from .person import Person, insist, journal


def take_turns(w: World) -> None:
    person = Person(w, "sleeper")
    person.found()
    guardians = person.seated()
    person.await_copies(*guardians)
    for p in person.phones:
        p.stop()
    for size in (100, 300_000):
        person.save(person.lead, f"turns/{size}", size)
    for p in (person.lead, *guardians, person.lead):
        insist(p, "sync")
    w.expect("one wake each", "pending facts", journal(person.lead)["pending_facts"], 0)
    person.leave()


def take_turns_after_storms(w: World) -> None:
    """The same on phones that have been harmed, and have healed."""
    w.come_back(1)
    w.calm(may_go_direct=False)
    for p in w.alive():
        p.stop()
    for o in w.owners:
        lead = w.r.choice(o.devices)
        for _ in range(3):
            w.write(lead, w.r)
        for p in (lead, *o.guardians, lead):
            insist(p, "sync")
        w.expect("one wake each", f"pending facts of {o.name}", journal(lead)["pending_facts"], 0)
