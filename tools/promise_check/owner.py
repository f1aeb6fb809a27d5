"""What one person does: saves, reads, changes of devices and guardians, and recoveries."""

import itertools
import random
import time
from collections.abc import Callable
from typing import Any

from .nodes import Phone, World, until

THRESHOLD = 3
FINISHED = ("done", "refused")


class Owner:
    def __init__(self, world: World, name: str, pool: list[Phone], seed: int) -> None:
        self.world, self.name, self.pool = world, name, pool
        self.random = random.Random(f"{seed} {name}")
        self.devices: list[Phone] = []
        self.outsiders: list[Phone] = []
        self.members: dict[str, Any] = {}
        self.complaints: dict[str, str] = {}
        self._numbers = itertools.count()

    @property
    def lead(self) -> Phone:
        return self.devices[0]

    def found(self) -> None:
        self.devices = [self._new_phone(self.name)]
        self.lead.insist("create")
        for guardian in self.pool[:2] + self.random.sample(self.pool[2:], 3):
            self._admit(guardian)
        identity = self.lead.insist("found")["identity"]
        self.world.record.add("founded", owner=self.name, identity=identity, threshold=THRESHOLD)
        self.add_device()

    def use(self, draw: random.Random) -> None:
        """One save or read. Now and then it comes from a phone that is no device."""
        outsiders = self.outsiders[-3:]
        phone = draw.choice(outsiders if outsiders and draw.random() < 0.1 else self.devices)
        wait = ["--wait"] if phone in self.devices and draw.random() < 0.6 else []
        key = draw.choice([f"once/{next(self._numbers)}", f"often/{draw.randrange(8)}"])
        doomed = f"doomed/{draw.randrange(4)}"
        kind = draw.random()
        if kind < 0.45:
            sizes = [
                draw.randint(16, 2000),
                65535 + draw.randrange(3),
                draw.randint(70_000, 2 << 20),
            ]
            value = draw.randbytes(draw.choices(sizes, [90, 5, 5])[0])
            phone.call("put", doomed if kind < 0.07 else key, *wait, value=value)
        elif kind < 0.5:
            phone.call("delete", doomed, *wait)
        elif kind < 0.72:
            phone.call("list", "--settled")
        elif kind < 0.85:
            phone.call("get", f"often/{draw.randrange(8)}", "--settled")
        elif kind < 0.95:
            draw.choice([phone, draw.choice(self.pool)]).call("status")
        else:
            draw.choice([phone, draw.choice(self.pool)]).call("chain", self.name)

    def change(self) -> None:
        self.repair()
        changes = [self.rotate, self.swap_device, self.swap_guardian, self.recover]
        self.random.choices(changes, [4, 2, 2, 1.5])[0]()

    def repair(self) -> None:
        """Does what the manual asks for when a seat is lost."""
        members = self._members()
        for guardian in self.pool:
            phase = self.complaints.get(guardian.name)
            if guardian.name in members and (phase or members[guardian.name]["needs_seat"]):
                if phase and not members[guardian.name]["needs_seat"]:
                    self.world.record.add(
                        "untold", owner=self.name, node=guardian.name, phase=phase
                    )
                self._seat(guardian)
            self.complaints.pop(guardian.name, None)
        for device in self.devices[1:]:
            if members.get(device.name, {}).get("needs_seat"):
                self._remove(device)
        if len(self.devices) < 2:
            self.add_device()

    def rotate(self) -> None:
        """Every device proposes at once, so that they race for one prior state."""
        for device in self.devices[1:]:
            device.call(self.random.choice(["rotate", "replace-key"]))
        self._operate("rotate")

    def add_device(self) -> None:
        phone = self._new_phone()
        token = phone.insist("accept", self.lead.insist("invite", "device")["invitation"])

        def is_added() -> bool:
            self._operate("devices", "add", token["acceptance"], "--code", token["code"])
            return phone.name in self._members()

        until(f"{phone.name} is added", is_added)
        self.devices = [*self.devices, phone]

    def swap_device(self) -> None:
        self.add_device()
        self._remove(self.devices[1])

    def swap_guardian(self) -> None:
        """The first two of the pool always stay, for the finale to destroy."""
        members = self._members()
        leaver = self.random.choice([one for one in self.pool[2:] if one.name in members])
        newcomer = next(one for one in self.pool if one.name not in members)
        self._seat(newcomer, "--remove", leaver.name)

    def recover(self) -> None:
        """While the old devices go on saving, as a thief's would."""
        members = self._members()
        self.race([one for one in self.pool if one.name in members])
        self.add_device()

    def race(self, guardians: list[Phone]) -> None:
        """Three new phones ask: two rivals with a quorum each, and one with too few."""
        links = [link for one in guardians if (link := one.call("link", self.name))]
        links.append(guardians[-1].insist("link", self.name))
        link = max(links, key=lambda link: link["generation"])
        short, *rivals = phones = [self._new_phone() for _ in range(3)]
        requests = {phone: phone.insist("recover", link["link"]) for phone in phones}
        self.outsiders += phones
        for guardian in self.random.sample(guardians, THRESHOLD - 1):
            _approve(guardian, requests[short])
        time.sleep(1.5)
        for words in (["list"], ["get", "often/0"], ["status"], ["recover"]):
            short.call(*words)
        asks = [(guardian, phone) for guardian in guardians for phone in rivals]
        self.random.shuffle(asks)
        winners: list[Phone] = []

        def is_decided() -> bool:
            asks[:] = [(one, phone) for one, phone in asks if not _approve(one, requests[phone])]
            states = {phone: self._states(phone) for phone in phones}
            winners[:] = [phone for phone in phones if states[phone] == ["done"]]
            return bool(winners) and all(s and s[0] in FINISHED for s in states.values())

        until(f"one recovery of {self.name} is done and the others refused", is_decided)
        winners[0].insist("recover")
        winners[0].insist("list", "--settled")
        self.outsiders.remove(winners[0])
        old, self.devices = self.devices, winners[:1]
        self._retire(old)

    def read_everything(self) -> None:
        for entry in self.lead.insist("list", "--settled")["keys"]:
            for nth in range(len(entry["versions"])):
                self.lead.insist("get", entry["key"], "--settled", "--nth", str(nth + 1))

    def _remove(self, device: Phone) -> None:
        def is_removed() -> bool:
            self._operate("devices", "remove", device.name)
            return device.name not in self._members()

        until(f"{device.name} is removed", is_removed)
        self.devices = [one for one in self.devices if one is not device]
        self._retire([device])

    def _retire(self, phones: list[Phone]) -> None:
        for phone in phones:
            self.world.record.add("removed", node=phone.name)
        self.outsiders += phones
        while len(self.outsiders) > 4:
            self.outsiders.pop(0).destroy()

    def _seat(self, guardian: Phone, *words: str) -> None:
        """A newcomer that lost its vault after accepting never comes, so the owner cancels."""
        asked_s = self.world.record.now()
        self._admit(guardian)
        change = ("guardians", "change", "--add", guardian.name, *words)
        self._operate(*change, is_hopeless=lambda: guardian.vault_restored_s > asked_s)

    def _operate(self, *words: str, is_hopeless: Callable[[], bool] = lambda: False) -> None:
        """Proposes, and phones the guardians until nothing is open."""
        self.lead.call(*words)

        def is_finished() -> bool:
            if is_hopeless():
                for one in self.lead.insist("operations")["operations"]:
                    if one["state"] in ("queued", "proposed"):
                        self.lead.call("operations", "cancel", str(one["operation"]))
            for request in (self.lead.call("requests") or {}).get("requests", []):
                if request["subject"] != "recovery":
                    for guardian in self.pool:
                        guardian.call("approve", request["code"])
            return all(state in FINISHED for state in self._states(self.lead))

        until(f"{self.lead.name} finishes `{' '.join(words)[:40]}`", is_finished)

    def _admit(self, guardian: Phone) -> None:
        token = guardian.insist("accept", self.lead.insist("invite", "guardian")["invitation"])
        self.lead.insist("admit", token["acceptance"], "--code", token["code"])

    def _members(self) -> dict[str, Any]:
        members: dict[str, Any] = {}

        def is_active() -> bool:
            own = self.lead.insist("status")["own"]
            members.clear()
            members.update({member["name"]: member for member in own["members"]})
            return bool(own["phase"] == "active")

        until(f"{self.lead.name} is active", is_active)
        self.members = members
        return members

    def _new_phone(self, name: str = "") -> Phone:
        return self.world.add_phone(name or f"{self.name}-{next(self._numbers)}", self.name)

    @staticmethod
    def _states(phone: Phone) -> list[str]:
        return [one["state"] for one in phone.insist("operations")["operations"]]


def _approve(guardian: Phone, request: dict[str, str]) -> bool:
    guardian.call("requests", request["request"])
    return guardian.call("approve", request["code"]) is not None
