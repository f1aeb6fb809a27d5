"""Phones that guard each other in a ring, and are online only while they `sync`.

Each has one log of small facts, so a guardian's count says exactly which of them it holds.
"""

import itertools
import random
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

from .crew import Crew
from .nodes import Phone, World, until

CONTEXT = "crowd"
PHONES = 24
GUARDIANS = 5
# Longer than a busy relay asks a phone to wait.
WAKE = "70s"


class Crowd:
    def __init__(self, world: World, seed: int) -> None:
        self.world, self._seed = world, seed
        self.phones = [Phone(world, f"crowd-{index}", f"crowd-{index}") for index in range(PHONES)]
        self._numbers = itertools.count()

    def found(self) -> None:
        for index, phone in enumerate(self.phones):
            phone.insist("create")
            invitation = phone.insist("invite", "guardian")["invitation"]
            for step in range(1, GUARDIANS + 1):
                token = self.phones[(index + step) % PHONES].insist("accept", invitation)
                phone.insist("admit", token["acceptance"], "--code", token["code"])
            phone.insist("found")
        self.settle(self.phones)

    def split(self, turn: int) -> tuple[list[Phone], list[Phone]]:
        """Every third phone, and the others, among whom each owner still has a quorum."""
        third = self.phones[turn % 3 :: 3]
        return third, [phone for phone in self.phones if phone not in third]

    def settle(self, phones: list[Phone]) -> None:
        """They save, and wake until all of it is acknowledged."""
        self._together(phones, self._save)

        def is_acknowledged() -> bool:
            self._together(phones, lambda phone, _: self._wake(phone, WAKE))
            return not any(phone.insist("status")["own"]["pending_facts"] for phone in phones)

        until("the crowd's saves are acknowledged", is_acknowledged)

    def come_back(self, phones: list[Phone], wakes: tuple[str, ...] = (WAKE,)) -> None:
        """All at once, and half of them with something new."""

        def visit(phone: Phone, draw: random.Random) -> None:
            if draw.random() < 0.5:
                self._save(phone, draw)
            self._wake(phone, draw.choice(wakes))

        self._together(phones, visit)

    def _save(self, phone: Phone, draw: random.Random) -> None:
        """Up to 16 facts are a small transfer, which is never answered `busy`."""
        with tempfile.TemporaryDirectory(dir=self.world.folder) as folder:
            for _ in range(draw.choice([1, 3, 40])):
                value = draw.randbytes(draw.randint(16, 4000))
                Path(folder, str(next(self._numbers))).write_bytes(value)
            phone.call("import", folder, context=CONTEXT)

    @staticmethod
    def _wake(phone: Phone, at_most: str) -> None:
        """The look is offline, so it shows what the wake left on the disk."""
        phone.call("sync", timeout=at_most, is_measured=True)
        phone.insist("status")

    def _together(self, phones: list[Phone], step: Callable[[Phone, random.Random], None]) -> None:
        crew = Crew(self.world, f"{self._seed} crowd {next(self._numbers)}")
        for phone in phones:
            crew.add(partial(step, phone))
        crew.stop()
