"""Relays that are slow but never out of reach, and a crowd that keeps coming back to them.

The crowd's phones guard each other in a ring, and are online only while they `sync`. Each has one
log of small facts, so a guardian's count says exactly which of them it holds.
"""

from __future__ import annotations

import itertools
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from ..common import repeating, until
from ..nodes import Owner, Phone, Relay
from ..world import World
from .person import extra_phone, insist

PHONES, GUARDIANS = 24, 5
# Longer than a busy relay asks a phone to wait.
WAKE = "70s"
KINDS = ("slow_wires", "slow_relays", "slow_both")
# Each way. A dial has 5 s and a silent peer 10 s, so neither runs out.
DELAY_S = (0.25, 1.0)
STOPPED_S, RUNNING_S = (0.4, 1.0), (0.05, 0.2)


def stutter(relay: Relay, r: random.Random) -> None:
    time.sleep(r.uniform(*RUNNING_S))
    relay.pause(True)
    time.sleep(r.uniform(*STOPPED_S))
    relay.pause(False)


@contextmanager
def slowed(w: World, kind: str) -> Iterator[None]:
    wires = [wire for p in w.phones + w.extras for wire in p.wires]
    with ExitStack() as stack:
        for wire in wires if kind != "slow_relays" else ():
            wire.delay_s = w.r.uniform(*DELAY_S)
            stack.callback(setattr, wire, "delay_s", 0)
        for relay in w.relays:
            w.note("fault", kind=kind, n=relay.name)
            if kind != "slow_wires":
                stack.enter_context(repeating(partial(stutter, relay, random.Random(w.r.random()))))
        yield


class Crowd:
    def __init__(self, w: World) -> None:
        self.w, self.numbers = w, itertools.count()
        self.phones = [extra_phone(w, f"crowd{i}", Owner(f"crowd{i}")) for i in range(PHONES)]

    def play(self, seconds: float) -> None:
        """A storm and a rush for each kind of slowness."""
        w = self.w
        self.found()
        with repeating(lambda: self.come_back(self.phones, "500ms", "3s", "15s")):
            for kind in KINDS:
                with slowed(w, kind):
                    w.storm(seconds / len(KINDS))
        w.calm()
        for relay in w.relays:
            self.await_service(relay)
        with w.loaded(), repeating(self.stir):
            for turn, kind in enumerate(KINDS):
                self.rush(turn, kind)
        self.settle(self.phones)

    def stir(self) -> None:
        """The storms' owners go on changing their guardians, and their phones are killed."""
        w = self.w
        w.act(tail=False)
        if served := [p for p in w.alive() if p.process]:
            with (p := w.r.choice(served)).lock:
                w.note("fault", kind="kill", n=p.name)
                p.stop()
                p.serve()
        time.sleep(1)

    def found(self) -> None:
        for i, p in enumerate(self.phones):
            insist(p, "create")
            self.w.by_journal[insist(p, "status")["own"]["journal"]] = p.name
            invitation = insist(p, "invite", "guardian")["invitation"]
            for step in range(1, GUARDIANS + 1):
                g = self.phones[(i + step) % PHONES]
                it = insist(g, "accept", invitation, role="guardian", of=p.name)
                insist(p, "admit", it["acceptance"], "--code", it["code"])
            insist(p, "found")
        self.settle(self.phones)

    def await_service(self, relay: Relay) -> None:
        """Phones go round a relay that is stuck, so it must itself take new facts, and be prompt."""
        before = relay.metrics()["facts_stored_total"]

        def has_stored() -> bool:
            if relay.metrics()["facts_stored_total"] > before:
                return True
            self.settle(self.phones)
            return False

        until(self.w, f"{relay.name} stores new facts after the storm", has_stored)
        until(self.w, f"{relay.name} has no backlog", lambda: not relay.metrics()["backlog_bytes"])

    def rush(self, turn: int, kind: str) -> None:
        """A third of the crowd and one relay miss some saves. Those phones then return first."""
        w, late = self.w, self.phones[turn::3]
        stale, start = w.r.choice(w.relays), w.now()
        w.note("fault", kind="relay_stop", n=stale.name)
        stale.stop()
        if w.r.random() < 0.5:
            stale.harm("wipe", w.r)
        self.settle([p for p in self.phones if p not in late])
        stale.start()
        back, refusals = w.now(), self.refusals()
        with slowed(w, kind):
            time.sleep(4)
            self.come_back(late, WAKE)
            self.come_back(self.phones, "3s", WAKE, WAKE)
        w.note("rush", t0=start, back=back, kind=kind, busy=self.refusals() - refusals)

    def refusals(self) -> int:
        return sum(relay.metrics()["busy_sent_total"] for relay in self.w.relays)

    def settle(self, phones: list[Phone]) -> None:
        """They save, and wake until all of it is acknowledged."""
        self.together(phones, self.save)

        def is_acknowledged() -> bool:
            self.together(phones, lambda p, _: self.wake(p, WAKE))
            return not any(p.own()["pending_facts"] for p in phones)

        until(self.w, "the crowd's saves are acknowledged", is_acknowledged)

    def come_back(self, phones: list[Phone], *wakes: str) -> None:
        """All at once, and half of them with something new."""

        def visit(p: Phone, r: random.Random) -> None:
            if r.random() < 0.5:
                self.save(p, r)
            self.wake(p, r.choice(wakes))

        self.together(phones, visit)

    def save(self, p: Phone, r: random.Random) -> None:
        """Up to 16 facts are a small transfer, which is never answered `busy`."""
        count = r.choice([1, 3, 40])
        self.w.import_files(p, {str(next(self.numbers)): r.randint(16, 4000) for _ in range(count)})

    @staticmethod
    def wake(p: Phone, at_most: str) -> None:
        """The look is offline, so it shows what the wake left on the disk."""
        p.call("sync", "--at-most", at_most, limit=WAKE, is_measured=True, crowd=True)
        insist(p, "status", crowd=True)

    def together(self, phones: list[Phone], step: Callable[[Phone, random.Random], None]) -> None:
        with ThreadPoolExecutor(len(phones)) as pool:
            list(pool.map(step, phones, [random.Random(self.w.r.random()) for _ in phones]))
