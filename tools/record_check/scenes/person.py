"""One more owner, with guardians of their own, whose every step is waited for."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from ..common import Entry, until, value_of
from ..nodes import Owner, Phone
from ..world import World

THRESHOLD = 3
FINISHED = ("done", "refused")


def insist(p: Phone, *words: str, **notes: Any) -> Any:
    what = f"{p.name} answers `{words[0]}`"
    return until(p.w, what, lambda: p.call(*words, limit="8s", **notes).get("whole"))


def journal(p: Phone) -> Entry:
    """The status of the one journal that it has, if any."""
    insist(p, "status")
    return dict(p.own() or next(iter(p.status["held"]), {}))


def extra_phone(w: World, name: str, owner: Owner | None) -> Phone:
    """A phone that the storms and calms leave alone."""
    p = Phone(w, name, owner)
    w.phones.remove(p)
    w.extras.append(p)
    return p


@contextmanager
def asleep(p: Phone) -> Iterator[None]:
    p.stop()
    yield
    p.serve()


class Person(Owner):
    def __init__(self, w: World, name: str) -> None:
        super().__init__(name)
        self.w, self.numbers = w, itertools.count(1)
        self.phones: list[Phone] = []
        self.pool = [self.new_phone(is_device=False) for _ in range(6)]

    @property
    def lead(self) -> Phone:
        return self.devices[0]

    def new_phone(self, is_device: bool = True) -> Phone:
        p = extra_phone(self.w, f"{self.name}{next(self.numbers)}", self if is_device else None)
        self.phones.append(p)
        p.serve()
        return p

    def found(self, on_draft: Callable[[], None] = lambda: None) -> None:
        self.devices = [self.new_phone()]
        insist(self.lead, "create")
        self.w.by_journal[insist(self.lead, "status")["own"]["journal"]] = self.name
        on_draft()
        for g in self.pool[:5]:
            self.admit(g)
        insist(self.lead, "found")
        self.identity = insist(self.lead, "status")["own"]["identity"]
        self.devices.append(second := self.new_phone())
        self.add_device(second)

    def leave(self) -> None:
        for p in self.phones:
            p.stop()
            p.off = True

    def save(self, p: Phone, key: str, size: int, *wait: str) -> None:
        """The size grows until it is new for that key."""

        def is_saved() -> bool:
            fresh = next(s for s in itertools.count(size) if s not in self.sizes["", key])
            self.sizes["", key].add(fresh)
            data = value_of(self.name, "", key, fresh)
            saved = p.call("put", key, *wait, data=data, limit="8s", ctx="", key=key, size=fresh)
            return bool(saved["rc"] == 0)

        until(self.w, f"{p.name} saves {key}", is_saved)

    def invite(self, p: Phone, role: str) -> Any:
        invitation = insist(self.lead, "invite", role)["invitation"]
        return insist(p, "accept", invitation, role=role, of=self.name)

    def admit(self, g: Phone) -> None:
        it = self.invite(g, "guardian")
        insist(self.lead, "admit", it["acceptance"], "--code", it["code"])

    def seat(self, g: Phone, leaver: Phone | None = None) -> None:
        self.admit(g)
        self.operate(
            "guardians", "change", "--add", g.key, *(["--remove", leaver.key] if leaver else [])
        )
        self.await_phase(g, "active")

    def add_device(self, p: Phone) -> None:
        it = self.invite(p, "device")
        self.operate("devices", "add", it["acceptance"], "--code", it["code"], who=p.name)
        self.await_phase(p, "active")

    def remove_device(self, p: Phone) -> None:
        self.operate("devices", "remove", p.key, who=p.name)

    def await_phase(self, p: Phone, phase: str) -> None:
        until(self.w, f"{p.name} is {phase}", lambda: journal(p).get("phase") == phase)

    def seated(self) -> list[Phone]:
        self.await_phase(self.lead, "active")
        names = {member[0] for member in self.lead.own()["members"]}
        return [g for g in self.pool if g.name in names]

    def spare(self) -> Phone:
        seated = self.seated()
        return next(g for g in self.pool if g not in seated)

    def operate(self, *words: str, **notes: Any) -> None:
        insist(self.lead, *words, **notes)
        self.finish()

    def finish(self) -> None:
        """Phones the guardians until nothing is open."""

        def is_finished() -> bool:
            for code, g in itertools.product(self.open_codes(), self.pool):
                g.call("approve", code, of=self.name)
            return all(state in FINISHED for state in self.states(self.lead))

        until(self.w, f"{self.lead.name} finishes its operations", is_finished)

    def open_codes(self) -> set[str]:
        requests = insist(self.lead, "requests")["requests"]
        return {q["code"] for q in requests if q["subject"] != "recovery"}

    @staticmethod
    def states(p: Phone) -> list[str]:
        listed = insist(p, "operations")["operations"]
        return [x["state"] for x in sorted(listed, key=lambda x: x["operation"])]

    def await_copies(self, *phones: Phone) -> None:
        """Until each has all that the lead has, and all of it is acknowledged."""

        def progress(p: Phone) -> list[object]:
            it = journal(p)
            return [it.get(part) for part in ("phase", "epoch", "facts", "pending_facts")]

        def have_all() -> bool:
            wanted = [*progress(self.lead)[:3], 0]
            return all(progress(p) == wanted for p in phones)

        until(self.w, f"{[p.name for p in phones]} have all of {self.name}", have_all)

    def recover(self, guardians: list[Phone], on_asking: Callable[[Phone], None] | None) -> None:
        """A rival asks too, and gets one yes too few. It must be told the winner's code."""
        link = insist(guardians[0], "link", self.identity)
        rival, heir = self.new_phone(), self.new_phone()
        lost, won = (
            insist(p, "recover", link["link"], generation=link["generation"]) for p in (rival, heir)
        )
        if on_asking:
            on_asking(heir)
        for p, request, yeses in ((rival, lost, THRESHOLD - 1), (heir, won, THRESHOLD)):
            for g in guardians[:yeses]:
                insist(g, "requests", request["request"])
                insist(g, "approve", request["code"], of=self.name, who=p.name)
        until(self.w, f"{heir.name} recovers", lambda: self.states(heir) == ["done"])
        self.w.note("recovered", n=heir.name, I=self.name)
        self.devices = [heir]
        self.look(heir)
        until(self.w, f"{rival.name} is refused", lambda: self.states(rival) == ["refused"])
        why = insist(rival, "operations")["operations"][0]["why"]
        self.w.expect("refusal", f"{why!r} names the winner", won["code"] in why)
        self.look(rival)

    def look(self, p: Phone) -> None:
        p.call("status")
        p.call("chain", self.identity, of=self.name)
        if p.owner:
            self.w.view(p, "", "settled")
            self.w.view(p, "", "history")
