"""Phones are copied in every phase, and later put back from each copy."""

from __future__ import annotations

import shutil
import time
from pathlib import Path

from ..common import PUT_BACKS, until
from ..nodes import Phone
from ..world import World
from .person import Person, asleep, journal


class Traveller(Person):
    def __init__(self, w: World) -> None:
        super().__init__(w, "traveller")
        self.copies: dict[tuple[Phone, str], Path] = {}

    def play(self) -> None:
        self.found(on_draft=lambda: self.copy(self.lead))
        self.travel(self.new_phone())
        self.travel(self.spare())
        first, guardians = self.lead, self.seated()
        for kind in PUT_BACKS:
            self.show_something_new(first)
            self.await_copies(*guardians)
            self.put_back(first, "draft", kind)
        self.recover(guardians, on_asking=self.copy)
        for kind in PUT_BACKS:
            self.show_something_new(self.lead)
            self.put_back(self.lead, "recovering", kind)
        self.recover(guardians, on_asking=None)
        self.leave()

    def travel(self, p: Phone) -> None:
        """It is invited, seated, wiped and removed. Each copy then comes back, in part and whole."""
        self.invite(p, "device" if p.owner else "guardian")
        self.copy(p)
        self.show_something_new(p)
        self.copy(p)
        p.stop()
        p.harm("wipe", self.w.r)
        self.copy(p)
        self.show_something_new(p)
        if p.owner:
            self.remove_device(p)
        else:
            self.seat(self.spare(), leaver=p)
        self.await_phase(p, "removed")
        self.copy(p)
        for phase in ("active", "removed", "invited", "catching_up", "seat_lost"):
            for kind in PUT_BACKS:
                self.show_something_new(p)
                self.put_back(p, phase, kind)
        self.show_something_new(p)

    def show_something_new(self, p: Phone) -> None:
        """Seats it if need be, and has it show a new epoch and a new value of an old key."""
        until(self.w, f"{p.name} has caught up", lambda: journal(p)["phase"] != "catching_up")
        if journal(p)["phase"] != "active":
            if p.owner:
                self.add_device(p)
            else:
                seated = self.seated()
                self.seat(p, leaver=None if p in seated else seated[0])
        self.operate("rotate")
        self.save(self.lead, "note", 32, "--wait")
        self.await_copies(p)
        self.look(p)

    def copy(self, p: Phone) -> None:
        """Keeps the first copy of each phase."""
        with asleep(p):
            self.keep_copy(p)

    def keep_copy(self, p: Phone) -> None:
        if (p, phase := journal(p)["phase"]) not in self.copies:
            self.copies[p, phase] = self.w.folder / "backups" / f"{p.name}.{phase}"
            shutil.copytree(p.home, self.copies[p, phase], ignore=shutil.ignore_patterns("run"))

    def put_back(self, p: Phone, phase: str, kind: str) -> None:
        """It is asked for all that it shows: offline, after a short wake, and while it is served."""
        with asleep(p):
            p.backups[kind.removeprefix("old_")] = self.copies[p, phase]
            p.harm(kind, self.w.r)
            self.w.note("put_back", n=p.name, phase=phase, kind=kind)
            self.look(p)
            self.keep_copy(p)
            p.call("sync", "--at-most", self.w.r.choice(["20ms", "100ms", "2s"]))
            self.look(p)
        for _ in range(2):
            time.sleep(0.2)
            self.look(p)
