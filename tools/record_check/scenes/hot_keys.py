"""Hot keys are edited, and then restored by three guardians or carried over to a successor."""

from __future__ import annotations

from ..world import World
from .editors import Editors
from .person import THRESHOLD, insist

RACES, STEPS = 6, 12


def edit_hot_keys(w: World, seconds: float) -> None:
    """It has one more race for each 10 s of the run's storms. The recovery comes amid pending edits."""
    it = Editors(w, "editor", may_move_back=True)
    it.set_up()
    for number in range(RACES + int(seconds) // 10):
        if number % 4 == 3:
            it.settle(it.name)
        it.race()
        it.storm(STEPS)
    few = it.r.sample(it.guardians, THRESHOLD)
    for g in few:
        g.serve()
    it.recover(few, None)
    it.lead.stop()
    it.look_at_all(it.lead, heir=True)
    it.leave()


def succeed_amid_edits(w: World) -> None:
    """The guardians go, one device makes a successor, and the edits go on while the others join it."""
    it = Editors(w, "founder", may_move_back=False)
    it.set_up()
    it.storm(2 * STEPS)
    it.race()
    for g in it.guardians:
        g.off = True
    it.guardians = []
    it.storm(STEPS)
    it.r.shuffle(it.devices)
    it.notes = {"successor": True}
    insist(it.lead, "succeed", "--partial")
    name = w.by_journal[insist(it.lead, "status")["own"]["journal"]] = "successor"
    guardians = [it.new_phone(is_device=False) for _ in range(5)]
    for g in guardians:
        it.admit(g)
        g.stop()
    insist(it.lead, "found")
    it.guardians = guardians
    it.look_at_all(it.lead)
    for p in it.devices[1:]:
        it.storm(STEPS)
        invited = it.invite(p, "device")
        insist(
            it.lead, "devices", "add", invited["acceptance"], "--code", invited["code"], who=p.name
        )
        it.look_at_all(p)
    it.storm(STEPS)
    it.settle(name)
    it.leave()
