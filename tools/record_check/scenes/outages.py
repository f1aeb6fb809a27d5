"""Sites fail in the orders that would show a save which one of them had kept to itself.

Each probe has a writer and a reader, which meet only through the relays. Its guardians sleep, so that
they fill no mailbox, and its writer sleeps while the reader asks. The storms' phones are the load.
"""

from __future__ import annotations

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from typing import Any

from ..common import repeating, until
from ..nodes import Phone
from ..sites import CUTS, STRIKES
from ..world import World
from .person import Person, journal

PROBES, LARGE_EVERY = 3, 5
WRITER, READER = 0, 1
LONE_STRIKES = ("kill", "freeze", "wipe", "old_data", "cut", "cut_out")
# A relay that has stood still for over 10 s must doubt its disk.
LONG_FREEZE_S = 11
# Longer than a round waits for a silent twin, and a relay before it sends a phone elsewhere.
WAKE = "3s"
# A phone drops a link that has been silent for 10 s.
LONG_WAKE = "40s"


class Probe(Person):
    # Whether the service needs nothing that the reader holds.
    gives_nothing = False

    def begin(self) -> None:
        self.found()
        self.guardians = self.seated()
        self.await_copies(*self.devices, *self.guardians)
        for p in self.phones:
            p.stop()

    def wake(self, p: Phone, at_most: str, *words: str, **notes: Any) -> bool:
        woke = p.call("sync", "--at-most", at_most, *words, limit=LONG_WAKE, probe=True, **notes)
        return bool(woke["rc"] == 0)

    def write(self, at_most: str = WAKE, **notes: Any) -> bool:
        number = next(self.numbers)
        self.save(self.lead, f"probe/{number}", 200_000 if number % LARGE_EVERY == 0 else 100)
        return self.wake(self.lead, at_most, **notes)

    def read(self, at_most: str = WAKE, *words: str, **notes: Any) -> bool:
        notes["gives_nothing"] = self.gives_nothing
        has_caught_up = self.wake(self.devices[READER], at_most, *words, **notes)
        self.w.view(self.devices[READER], "", "history", probe=True)
        return has_caught_up

    def hand_over(self) -> None:
        self.write()
        self.read()

    def acknowledge(self) -> None:
        def has_woken() -> bool:
            self.wake(self.lead, WAKE)
            with ThreadPoolExecutor(len(self.guardians)) as pool:
                list(pool.map(lambda g: self.wake(g, WAKE), self.guardians))
            return self.wake(self.lead, WAKE) and not journal(self.lead)["pending_facts"]

        until(self.w, f"the saves of {self.name} are acknowledged", has_woken)
        self.w.view(self.lead, "", "history")

    def read_completely(self) -> None:
        for g in self.guardians:
            g.serve()
        until(self.w, f"{self.name} is complete", lambda: self.read(LONG_WAKE, "--complete"))
        for g in self.guardians:
            g.stop()


class Outages:
    def __init__(self, w: World, name: str) -> None:
        self.w, self.sites = w, w.sites
        self.probes = [Probe(w, f"{name}{i}-") for i in range(PROBES)]

    def play_outages(self) -> None:
        """One site fails, and then maybe another."""
        if "cell" in self.w.has:
            self.play([partial(self.lose_one, how) for how in (*STRIKES, "long_freeze")])
        else:
            self.play([partial(self.lose_a_relay, how) for how in LONE_STRIKES])

    def play_blackouts(self) -> None:
        """Several sites of a service fail at once, or lose their disks."""
        episodes: list[Callable[..., None]] = [self.empty_two, self.restore]
        episodes += [partial(self.lose_two, how) for how in ("kill", "freeze", "cut")]
        episodes += [partial(self.part, is_one_way) for is_one_way in (False, True)]
        for how in ("wipe", "old_data"):
            episodes += [partial(self.forget, how), partial(self.refill, how)]
        self.play(episodes)

    def play(self, episodes: list[Callable[..., None]]) -> None:
        w = self.w
        self.each(Probe.begin)
        w.r.shuffle(episodes)
        with w.loaded():
            for episode in episodes:
                for site in self.sites.all():
                    self.sites.copy(site)
                self.each(Probe.hand_over)
                episode(*w.r.sample(self.sites.all(), len(self.sites.all())))
                self.mend()
                self.forbid_uploads(False)
        for probe in self.probes:
            probe.leave()

    def each(self, step: Callable[[Probe], object]) -> None:
        with ThreadPoolExecutor(PROBES) as pool:
            list(pool.map(step, self.probes))

    def forbid_uploads(self, is_forbidden: bool = True) -> None:
        """Those of readers, until the episode has been mended."""
        for probe in self.probes:
            probe.gives_nothing = is_forbidden

    def strike_amid_saves(self, site: int, how: str) -> None:
        with repeating(lambda: self.each(Probe.hand_over)):
            self.sites.begin_move()
            time.sleep(self.w.r.uniform(0, 1.5))
            self.sites.strike(site, how)

    def go_on(self) -> None:
        """Without that site, wakes must succeed. Only one reader asks, since it could then tell what a site lacks."""
        self.each(lambda it: it.write(LONG_WAKE, must_go_on=True))
        self.probes[0].read(LONG_WAKE, must_go_on=True)
        self.each(lambda it: it.write(LONG_WAKE, must_go_on=True))

    def ask(self, stale: int) -> None:
        """A wake may fail now, but must not succeed without a save."""
        with self.dialling(READER, stale):
            self.each(Probe.read)
        self.each(Probe.read)

    @contextmanager
    def dialling(self, device: int, site: int) -> Iterator[None]:
        """That device of each probe reaches no other site of the service."""
        wires = [
            wire
            for probe in self.probes
            for relay, wire in zip(self.w.relays, probe.devices[device].wires)
            if relay.site != site and "cell" in self.w.has
        ]
        for wire in wires:
            wire.set("refuse")
        yield
        for wire in wires:
            wire.set("open")

    def part(self, is_one_way: bool, a: int, b: int, _: int) -> None:
        """Writers dial one site and readers another, which hears of the saves only from the third."""
        self.sites.part(a, b)
        if not is_one_way:
            self.sites.part(b, a)
        with self.dialling(WRITER, a), self.dialling(READER, b):
            for _save in range(5):
                self.each(Probe.hand_over)
            self.each(Probe.write)
            self.sites.strike(a, "kill")
            self.each(Probe.read)

    def mend(self) -> None:
        for site in self.sites.all():
            self.sites.heal(site)
        self.each(Probe.read)
        self.sites.settle()
        self.each(Probe.read)
        self.each(Probe.acknowledge)
        self.each(lambda it: until(self.w, f"{it.name} catches up", it.read))

    def lose_one(self, how: str, a: int, b: int, _: int) -> None:
        """One site misses saves, and returns just as another fails."""
        self.forbid_uploads()
        self.strike_amid_saves(a, how.removeprefix("long_"))
        time.sleep(LONG_FREEZE_S * (how == "long_freeze"))
        self.go_on()
        # It takes both twins to refill a disk.
        self.forbid_uploads(how not in ("wipe", "old_data"))
        self.sites.heal(a)
        self.sites.strike(b, self.w.r.choice(["kill", "freeze", *CUTS]))
        self.ask(a)

    def refill(self, how: str, a: int, *_: int) -> None:
        """Its twins fill it, so no reader need upload what it lacks."""
        for _save in range(LARGE_EVERY):
            self.each(Probe.hand_over)
        self.forbid_uploads()
        self.sites.strike(a, how)
        self.sites.heal(a)
        with self.dialling(READER, a):
            for _wake in range(3):
                self.each(Probe.read)

    def lose_two(self, how: str, a: int, b: int, _: int) -> None:
        self.strike_amid_saves(a, how)
        self.sites.strike(b, how)
        with self.no_two_sites():
            self.each(Probe.hand_over)

    @contextmanager
    def no_two_sites(self) -> Iterator[None]:
        t0 = self.w.now()
        yield
        self.w.note("no_two_sites", t0=t0)

    def forget(self, how: str, a: int, b: int, c: int) -> None:
        """Two sites confirm. One of them dies, and the other returns without it, as does the third."""
        self.strike_amid_saves(c, self.w.r.choice(["kill", "freeze", "cut"]))
        self.go_on()
        self.sites.strike(b, "kill")
        self.sites.strike(a, how)
        self.sites.heal(c)
        self.sites.heal(a)
        self.ask(self.w.r.choice([a, c]))

    def empty_two(self, a: int, b: int, c: int) -> None:
        """The only two that have the last saves. The third must not pass for current."""
        self.strike_amid_saves(c, "kill")
        self.go_on()
        for site in (a, b):
            self.sites.strike(site, "wipe")

    def restore(self, *sites: int) -> None:
        """All is lost, and the operator has only a backup from before the last saves."""
        file = str(self.w.folder / "scratch" / "service.backup")
        until(self.w, "the service is backed up", lambda: self.sites.command("backup", file))
        self.go_on()
        for site in sites:
            self.sites.strike(site, "wipe")
        for site in sites:
            self.sites.heal(site)
        until(self.w, "the service is restored", lambda: self.sites.command("restore", file))

    def lose_a_relay(self, how: str, a: int, b: int, *_: int) -> None:
        """Saves are acknowledged past it. Once it is the one in reach, only the guardians can tell."""
        self.strike_amid_saves(a, how)
        self.go_on()
        self.each(Probe.acknowledge)
        self.sites.heal(a)
        self.sites.strike(b, self.w.r.choice(["kill", "cut"]))
        self.ask(a)
        self.each(Probe.read_completely)
