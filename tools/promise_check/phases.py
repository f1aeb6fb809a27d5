"""One more owner, whose phones are copied in every phase and later put back from each copy.

It has guardians of its own, so that it takes nothing from the others' budget of faults.
"""

import shutil
import time
from functools import partial
from pathlib import Path

from .nodes import Phone, World, until
from .owner import Owner, approve

NAME = "traveller"


class Traveller(Owner):
    def __init__(self, world: World, seed: int) -> None:
        super().__init__(world, NAME, [world.add_phone(f"keeper-{n}") for n in range(6)], seed)
        self._copies: dict[Phone, dict[str, Path]] = {}

    def play(self) -> None:
        self.found(on_draft=lambda: self._copy(self.lead))
        self._travel(self._new_phone())
        self._travel(next(one for one in self.pool if one.name not in self._members()))
        self._put_back_a_recovered_phone()
        self.race([one for one in self.pool if one.name in self.members])
        self.read_everything(self.lead)
        self.world.record.add("restored", owner=self.name, node=self.lead.name)
        for phone in (*self.pool, *self._copies, *self.devices, *self.outsiders):
            phone.destroy()

    def _travel(self, phone: Phone) -> None:
        """It is invited, seated, wiped and removed. Each copy then comes back, in part and whole."""
        role = "guardian" if phone in self.pool else "device"
        self._invite(phone, role)
        self._copy(phone)
        self._show_something_new(phone)
        self._copy(phone)
        with phone.asleep():
            shutil.rmtree(phone.home / "data")
            self.world.record.add("fault", kind="wipe", node=phone.name)
            self._copy(phone)
        self._show_something_new(phone)
        self._unseat(phone)
        until(f"{phone.name} hears of its removal", lambda: self._phase(phone) == "removed")
        self._copy(phone)
        for phase in ("active", "removed", "invited", "catching_up", "seat_lost"):
            for parts in (("data",), ("data", "vault")):
                self._show_something_new(phone)
                self._put_back(phone, phase, parts)
        self._show_something_new(phone)

    def _put_back_a_recovered_phone(self) -> None:
        """The first device goes back to its draft, and its heir to before its recovery was done."""
        first, guardians = self.lead, [one for one in self.pool if one.name in self._members()]
        for parts in (("data",), ("data", "vault")):
            self._show_something_new(first)
            epoch = self._epoch(first)
            self._put_back(first, "draft", parts)
        heir = self._new_phone()
        until("the first guardian knows the roster", lambda: self._epoch(guardians[0]) == epoch)
        request = heir.insist("recover", guardians[0].insist("link", self.name)["link"])
        self._copy(heir)

        def has_recovered() -> bool:
            guardians[:] = [one for one in guardians if not approve(one, request)]
            return self._states(heir) == ["done"]

        until(f"{heir.name} recovers", has_recovered)
        self.outsiders += self.devices
        self.devices = [heir]
        for parts in (("data",), ("data", "vault")):
            self._show_something_new(heir)
            self._put_back(heir, "recovering", parts)

    def _show_something_new(self, phone: Phone) -> None:
        """Seats it if need be, and has it show a new epoch and a new value of an old key."""
        until(f"{phone.name} is active", partial(self._is_seated, phone))
        self._operate("rotate")
        value = self.random.randbytes(32)
        until(
            "a save is acknowledged", lambda: self.lead.call("put", "note", "--wait", value=value)
        )
        if phone is not self.lead:
            until(
                f"{phone.name} has it", lambda: self._progress(phone) == self._progress(self.lead)
            )
        self._look(phone)

    def _is_seated(self, phone: Phone) -> bool:
        phase = self._phase(phone)
        if phase in ("active", "catching_up") or phone is self.lead:
            return phase == "active"
        members = self._members()
        if phone not in self.pool:
            token = self._invite(phone, "device")
            self._operate("devices", "add", token["acceptance"], "--code", token["code"])
        elif phone.name in members:
            self._seat(phone)
        else:
            self._seat(
                phone, "--remove", next(one.name for one in self.pool if one.name in members)
            )
        until(f"{phone.name} takes its seat", lambda: self._phase(phone) == "active")
        return True

    def _unseat(self, phone: Phone) -> None:
        if phone in self.pool:
            spare = next(one for one in self.pool if one.name not in self._members())
            self._seat(spare, "--remove", phone.name)
        else:
            self._operate("devices", "remove", phone.name)

    def _copy(self, phone: Phone) -> None:
        """Keeps the first copy of each phase."""
        with phone.asleep():
            phase, copies = self._phase(phone), self._copies.setdefault(phone, {})
            if phase not in copies:
                copies[phase] = self.world.folder / f"{phone.name}.{phase}"
                shutil.copytree(phone.home, copies[phase], ignore=shutil.ignore_patterns("run"))

    def _put_back(self, phone: Phone, phase: str, parts: tuple[str, ...]) -> None:
        """It is asked for all that it shows: offline, after a short wake, and while it is served."""
        kind = "restore_home" if "vault" in parts else "restore_data"
        with phone.asleep():
            phone.put_back(self._copies[phone][phase], parts)
            self.world.record.add("fault", kind=kind, node=phone.name)
            self.world.record.add("put_back", node=phone.name, phase=phase, kind=kind)
            self._look(phone)
            self._copy(phone)
            phone.call("sync", "--at-most", self.random.choice(["20ms", "100ms", "2s"]))
            self._look(phone)
        for _ in range(2):
            time.sleep(0.2)
            self._look(phone)

    def _look(self, phone: Phone) -> None:
        phone.call("status")
        phone.call("chain", self.name)
        if phone not in self.pool:
            phone.call("list", "--settled")
            phone.call("list", "--history", event="history")

    def _phase(self, phone: Phone) -> str:
        return str(phone.journal().get("phase"))

    def _epoch(self, phone: Phone) -> object:
        return phone.journal().get("epoch")

    def _progress(self, phone: Phone) -> list[object]:
        journal = phone.journal()
        return [journal.get(part) for part in ("epoch", "facts", "pending_facts")]
