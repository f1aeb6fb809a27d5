"""Moves that an earlier program begins, and a later one has to finish (R19)."""

import shutil
from enum import Enum, auto

from .nodes import Phone


class Step(Enum):
    """How far a move has come at the update."""

    ASKED = auto()
    PARCEL_WRITTEN = auto()
    PARCEL_LOST = auto()


class HalfMove:
    """The phone must not be served. Its home is away until the move is finished."""

    def __init__(self, phone: Phone, step: Step) -> None:
        self._phone, self._step = phone, step
        self._old, self._new = (phone.stand_in(f"{phone.name}.{it}") for it in ("old", "new"))
        self._parcel = phone.world.folder / f"{phone.name}.parcel"
        phone.home.rename(self._old.home)
        self._new.insist("init", phone.name)
        shutil.copy(self._old.home / "phone.toml", self._new.home)
        self._asked = self._new.insist("move", "request")
        if step is not Step.ASKED:
            self._move_out()
        if step is Step.PARCEL_LOST:
            self._parcel.unlink()

    def finish(self) -> list[str]:
        """Gives what was expected and did not hold. An earlier release's parcel needs no key."""
        if self._step is not Step.PARCEL_WRITTEN:
            self._move_out()
        unmet = []
        if receipt := self._new.insist("move", "in", str(self._parcel)).get("receipt"):
            self._new.insist("move", "unlock", self._old.insist("move", "finish", receipt)["key"])
        elif self._step is Step.ASKED:
            unmet.append(f"{self._old.name} to keep its keys until it is given a receipt")
        if self._old.journal():
            unmet.append(f"{self._old.name} to have no journal left")
        self._new.home.rename(self._phone.home)
        return unmet

    def _move_out(self) -> None:
        request, code = self._asked["request"], self._asked["code"]
        self._old.insist("move", "out", request, "--code", code, "--parcel", str(self._parcel))
