"""Work that an earlier release leaves open, and the new one has to finish.

At the update, saves are pending, a rotation is open, a compaction has waited for 20 of its 30 days,
and three phones are at different steps of a move (R19). Everything must show as before, and all of
that must finish. Three guardians must then restore every value.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from enum import Enum, auto
from typing import Any

from ..common import until
from ..nodes import Phone
from ..world import World
from .deletion import LINGER_S
from .person import Person, insist, journal

RULE = "upgrade"
SIZES = (0, 100, 40_000, 70_000, 3 << 20)
WAIT_DAYS, SERVED_DAYS = 30, 20
# Before it, no phone could move, and waits did not go by the time that a machine has been up.
FIRST_WITH_MOVES_AND_UPTIME = [0, 6, 0]


class Step(Enum):
    """How far a move has come at the update."""

    ASKED = auto()
    PARCEL_WRITTEN = auto()
    PARCEL_LOST = auto()


class HalfMove:
    def __init__(self, p: Phone, step: Step) -> None:
        self.p, self.step, self.old, self.new = p, step, p.home, p.new_home()
        self.parcel = p.w.folder / "scratch" / f"{p.name}.parcel"
        p.home = self.new
        p.init()
        self.asked = insist(p, "move", "request")
        if step is not Step.ASKED:
            self.move_out()
        if step is Step.PARCEL_LOST:
            self.parcel.unlink()

    def move_out(self) -> None:
        self.p.home, request, code = self.old, self.asked["request"], self.asked["code"]
        insist(self.p, "move", "out", request, "--code", code, "--parcel", str(self.parcel))

    def finish(self) -> None:
        """A parcel of 0.7.0 or earlier gives no receipt, and needs no key."""
        p, key = self.p, None
        if self.step is not Step.PARCEL_WRITTEN:
            self.move_out()
        p.home = self.new
        receipt = insist(p, "move", "in", str(self.parcel)).get("receipt")
        if self.step is Step.ASKED:
            p.w.expect(RULE, f"{p.name} keeps its keys until it has a receipt", bool(receipt))
        p.home = self.old
        if receipt:
            key = insist(p, "move", "finish", receipt)["key"]
        p.w.expect(RULE, f"what the old {p.name} has left", journal(p), {})
        p.home = self.new
        if key:
            insist(p, "move", "unlock", key)


class Upgrader(Person):
    def __init__(self, w: World) -> None:
        super().__init__(w, "upgrader")
        self.is_recent = w.version >= FIRST_WITH_MOVES_AND_UPTIME
        self.served_days = SERVED_DAYS * self.is_recent
        self.moves: list[HalfMove] = []
        self.before: dict[Phone, list[Any]] = {}

    def live(self) -> None:
        """Several epochs, of which one starts a compaction with the guardians' yeses."""
        self.found()
        changes: tuple[Callable[[], object], ...] = (
            lambda: self.operate("rotate"),
            self.swap_device,
            lambda: self.seat(self.spare(), leaver=self.pool[4]),
            lambda: self.operate("compact"),
            lambda: self.operate("rotate"),
        )
        for size, change in zip(SIZES, changes, strict=True):
            for p, key in zip(self.devices, (f"value/{size}", "overwritten"), strict=True):
                self.save(p, key, size, "--wait")
            self.await_copies(*self.devices)
            change()
        self.guardians = self.seated()
        self.await_copies(*self.devices, *self.guardians)
        self.pass_days(self.served_days)

    def swap_device(self) -> None:
        self.add_device(new := self.new_phone())
        self.remove_device(self.devices[1])
        self.devices[1] = new

    def leave_work_open(self) -> None:
        """Three saves and a rotation reach the relays, and only two guardians."""
        (lead, second), guardians = self.devices, self.guardians
        self.await_copies(second, *guardians)
        for p in self.phones:
            p.stop()
        self.begin_move(guardians[2], Step.ASKED)
        self.begin_move(guardians[3], Step.PARCEL_LOST)
        self.save(second, "pending/moving", 100)
        insist(second, "sync")
        self.begin_move(second, Step.PARCEL_WRITTEN)
        for size in (100, 200_000):
            self.save(lead, f"pending/{size}", size)
        insist(lead, "rotate")
        for p in (lead, *guardians[:2], lead):
            insist(p, "sync")
        self.w.expect(RULE, "saves are pending", bool(journal(lead)["pending_facts"]))
        self.w.expect(RULE, "the rotation", self.states(lead)[-1], "proposed")
        self.w.expect(RULE, "the compaction still waits", self.has_history(lead))
        for p in (lead, second, *guardians):
            if p not in self.before:
                self.before[p] = self.shown(p)
        self.values = self.values_of(lead, "latest")

    def begin_move(self, p: Phone, step: Step) -> None:
        if self.is_recent:
            insist(p, "sync")
            self.before[p] = self.shown(p)
            self.moves.append(HalfMove(p, step))

    def compare(self) -> None:
        """With the relays down, each phone can show only what it has kept itself."""
        for move in self.moves:
            move.finish()
        for p, before in self.before.items():
            self.w.expect(RULE, f"what {p.name} shows", self.shown(p), before)

    def finish_open_work(self) -> None:
        w, last, facts = self.w, self.guardians[-1], journal(self.lead)["facts"]
        last.serve()
        until(w, "the relays alone hand on the saves", lambda: journal(last)["facts"] >= facts)
        for p in self.phones:
            p.serve()
        insist(self.lead, "wait")
        until(w, "the rotation is done", lambda: self.states(self.lead)[-1] == "done")
        until(w, "both devices show every value as settled", self.all_show_the_values)
        self.await_copies(*self.guardians)
        self.finish_compaction()
        # Two of the three that are left have moved.
        for p in self.phones:
            if p not in self.guardians[2:]:
                w.destroy(p)
        w.wipe_relays()
        self.recover(self.guardians[2:], on_asking=None)
        w.expect(RULE, "what is restored", self.values_of(self.lead, "settled"), self.values)
        self.leave()

    def finish_compaction(self) -> None:
        """It keeps its time served and its yeses, and needs each device's consent (R17)."""
        w, (lead, second) = self.w, self.devices
        self.pass_days(WAIT_DAYS - self.served_days - 1)
        w.expect(RULE, "nothing is dropped a day early", self.has_history(lead))
        second.stop()
        self.pass_days(2)
        w.expect(RULE, "nothing is dropped while a device is silent", self.has_history(lead))
        second.serve()
        until(w, "the compaction is released", lambda: not any(map(self.has_history, self.devices)))
        self.await_copies(*self.guardians)

    def pass_days(self, days: int) -> None:
        self.w.pass_days(days)
        time.sleep(LINGER_S)

    def all_show_the_values(self) -> bool:
        return all(self.values_of(p, "settled") == self.values for p in self.devices)

    def shown(self, p: Phone) -> list[Any]:
        it = journal(p)
        parts = [it[part] for part in ("I", "phase", "epoch", "facts", "pending_facts")]
        parts.append([[name, role, receipted] for name, role, _, _, receipted, _ in it["members"]])
        scopes = ("latest", "settled", "history") if p.owner else ()
        return parts + [self.values_of(p, scope) for scope in scopes]

    def listing(self, p: Phone, scope: str) -> Any:
        return until(self.w, f"{p.name} lists", lambda: self.w.view(p, "", scope)["out"])

    def values_of(self, p: Phone, scope: str) -> dict[str, list[int]]:
        """The size of each version, which names its write. The checker compares the bytes."""
        flag = [f"--{scope}"] * (scope != "latest")

        def read(key: str, nth: int) -> int:
            got = insist(p, "get", key, "--nth", str(nth + 1), *flag, ctx="", key=key)
            return int(got["version"]["bytes"])

        listed = self.listing(p, scope).items()
        return {key: [read(key, nth) for nth in range(len(versions))] for key, versions in listed}

    def has_history(self, p: Phone) -> bool:
        """Whether it still has the largest value that was overwritten before the compaction."""
        return any(v[1] == SIZES[2] for v in self.listing(p, "history")["overwritten"])
