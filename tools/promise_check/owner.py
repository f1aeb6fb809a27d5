"""What one person does: saves, reads, changes of devices and guardians, and recoveries."""

import itertools
import math
import random
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from .archive import Archive
from .nodes import Phone, World, until

THRESHOLD = 3
FINISHED = ("done", "refused")
# A seated guardian that is still not active by then phones its owner, who should already know.
COMPLAIN_AFTER_S = 40


class Owner:
    def __init__(self, world: World, name: str, pool: list[Phone], seed: int) -> None:
        self.world, self.name, self.pool = world, name, pool
        self.random = random.Random(f"{seed} {name}")
        self.devices: list[Phone] = []
        self.outsiders: list[Phone] = []
        self.members: dict[str, Any] = {}
        self.archive = Archive()
        self._newcomers: set[str] = set()
        self._failed_since_s: dict[str, float] = {}
        self._large_keys = ["once/large"]
        self._numbers = itertools.count()

    @property
    def lead(self) -> Phone:
        return self.devices[0]

    def found(self, on_draft: Callable[[], None] = lambda: None) -> None:
        self.devices = [self._new_phone(self.name)]
        self.lead.insist("create")
        on_draft()
        for guardian in self.pool[:2] + self.random.sample(self.pool[2:], 3):
            self._admit(guardian)

        def own() -> Any:
            return self.lead.insist("status")["own"]

        # A `found` that was killed may have taken effect, and cannot be repeated then.
        until(f"{self.name} founds", lambda: self.lead.call("found") or own()["identity"])
        identity = own()["identity"]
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
                draw.choice([65535 + draw.randrange(3), draw.randint(32_500, 33_000)]),
                draw.randint(70_000, 2 << 20),
                draw.randint(3 << 20, 9 << 20),
            ]
            value = draw.randbytes(draw.choices(sizes, [90, 7, 2.5, 0.5])[0])
            if len(value) > 30_000:
                self._large_keys.append(key)
            phone.call("put", doomed if kind < 0.07 else key, *wait, value=value)
        elif kind < 0.5:
            phone.call("delete", doomed, *wait)
        elif kind < 0.52:
            phone.call("wait", timeout="2s")
        elif kind < 0.55:
            draw.choice([phone, draw.choice(self.pool)]).call("sync", "--at-most", "1s")
        elif kind < 0.72:
            phone.call("list", "--settled")
        elif kind < 0.85:
            key = draw.choice([f"often/{draw.randrange(8)}", draw.choice(self._large_keys)])
            phone.call("get", key, "--settled")
        elif kind < 0.95:
            draw.choice([phone, draw.choice(self.pool)]).call("status")
        else:
            draw.choice([phone, draw.choice(self.pool)]).call("chain", self.name)

    def use_archive(self, draw: random.Random) -> None:
        self.archive.use(draw.choice(self.devices), draw)

    def change(self) -> None:
        if self.random.random() < 0.15:
            self.repair()
            self.random.choice([self.deal_against_a_rival, self.compact])()
        else:
            self.change_as_of_old()

    def change_as_of_old(self) -> None:
        """The changes whose rules have been the same in every release."""
        self.repair()
        changes = [self.rotate, self.swap_device, self.swap_guardian, self.recover]
        self.random.choices(changes, [4, 2, 2, 1.5])[0]()

    def repair(self) -> None:
        """Does what the manual asks for when a seat is lost."""
        for guardian in self.pool:
            waited_s = self.world.record.now() - self._failed_since_s.get(guardian.name, math.inf)
            members = self._members()
            member = members.get(guardian.name)
            if member and (member["needs_seat"] or waited_s > COMPLAIN_AFTER_S):
                event = "told" if member["needs_seat"] or member.get("trouble") else "untold"
                self.world.record.add(event, owner=self.name, node=guardian.name, member=member)
                self._seat(guardian)
        for device in self.devices[1:]:
            if members.get(device.name, {}).get("needs_seat"):
                self._remove(device)
        if len(self.devices) < 2:
            self.add_device()

    def is_let_down_by(self, guardian: Phone) -> bool:
        """Whether it has a seat, or is about to get one, and does not act on it."""
        is_newcomer = guardian.name in self._newcomers
        is_seated = guardian.name in self.members
        if not is_newcomer and not is_seated:
            self._failed_since_s.pop(guardian.name, None)
            return False
        if self.name in wards(guardian):
            self._failed_since_s.pop(guardian.name, None)
            return False
        if not is_newcomer:
            self._failed_since_s.setdefault(guardian.name, self.world.record.now())
        return True

    def is_held_by(self, guardian: Phone) -> bool:
        """Receipts count too: without them a wiped device cannot show its last view again."""
        own = self.lead.insist("status")["own"]
        held = [one for one in guardian.insist("status")["held"] if one["owner"] == self.name]
        return [_holdings(one) for one in held] == [_holdings(own)]

    def deal_against_a_rival(self) -> None:
        """Two yeses before a rival commit and one after it must not add up to three."""
        members = self._members()
        guardians = self.random.sample([one for one in self.pool if one.name in members], THRESHOLD)
        older = self._open_codes()
        proposed = self.lead.call("guardians", "deal")
        first = _soon(lambda: self._open_codes() - older)
        if proposed and len(first) == 1:
            for guardian in guardians[1:]:
                _soon(partial(guardian.call, "approve", *first))
            self.devices[-1].call("rotate", "--wait")
            if second := _soon(lambda: self._open_codes() - older - first):
                _soon(partial(guardians[0].call, "approve", min(second)))
                time.sleep(2)
                self.lead.insist("operations")
                number = proposed["operation"]
                self.world.record.add("too_few_yeses", node=self.lead.name, operation=number)
        self._finish("guardians deal")

    def compact(self) -> None:
        self._operate("compact")

    def renew_logs(self) -> None:
        """What the manual asks for when a device can start no more logs."""
        self._operate("guardians", "deal")
        self._operate("replace-key")

    def rotate(self) -> None:
        """Every device proposes at once, so that they race for one prior state."""
        for device in self.devices[1:]:
            device.call(self.random.choice(["rotate", "replace-key"]))
        self._operate("rotate")

    def add_device(self) -> None:
        phone = self._new_phone()
        token = self._invite(phone, "device")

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
        links: list[Any] = []

        def has_quorum_of_links() -> bool:
            links[:] = [link for one in guardians if (link := one.call("link", self.name))]
            return len(links) >= THRESHOLD

        until(f"a quorum gives links for {self.name}", has_quorum_of_links)
        link = max(links, key=lambda link: link["generation"])
        short, *rivals = phones = [self._new_phone() for _ in range(3)]
        requests = {phone: phone.insist("recover", link["link"]) for phone in phones}
        self.outsiders += phones
        for guardian in self.random.sample(guardians, THRESHOLD - 1):
            approve(guardian, requests[short])
        time.sleep(1.5)
        for words in (["list"], ["get", "often/0"], ["status"], ["recover"]):
            short.call(*words)
        asks = [(guardian, phone) for guardian in guardians for phone in rivals]
        self.random.shuffle(asks)
        winners: list[Phone] = []

        def is_decided() -> bool:
            asks[:] = [(one, phone) for one, phone in asks if not approve(one, requests[phone])]
            states = {phone: self._states(phone) for phone in phones}
            winners[:] = [phone for phone in phones if states[phone] == ["done"]]
            return bool(winners) and all(s and s[0] in FINISHED for s in states.values())

        until(f"one recovery of {self.name} is done and the others refused", is_decided)
        winners[0].insist("recover")
        winners[0].insist("list", "--settled")
        self.outsiders.remove(winners[0])
        old, self.devices = self.devices, winners[:1]
        self._retire(old)

    def read_everything(self, device: Phone) -> None:
        """A late acknowledgement can take a listed value away, so a failed read lists again."""
        unread: dict[str, tuple[str, int]] = {}
        read: set[str] = set()

        def has_read_all() -> bool:
            unread.clear()
            for entry in device.insist("list", "--settled")["keys"]:
                for nth, version in enumerate(entry["versions"], 1):
                    unread[version["fact"]] = entry["key"], nth
            for fact, (key, nth) in unread.items():
                if fact not in read and (
                    out := device.call("get", key, "--settled", "--nth", str(nth))
                ):
                    read.add(out["version"]["fact"])
            return read >= unread.keys()

        until(f"{device.name} reads every value", has_read_all)
        for look in (self.archive.scan, self.archive.export):
            until(f"{device.name} reads its archive", partial(look, device, ""))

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
        self._newcomers.add(guardian.name)
        self._admit(guardian)
        change = ("guardians", "change", "--add", guardian.name, *words)
        self._operate(*change, is_hopeless=lambda: guardian.vault_restored_s > asked_s)
        self._members()
        self._failed_since_s.pop(guardian.name, None)
        self._newcomers.discard(guardian.name)

    def _operate(self, *words: str, is_hopeless: Callable[[], bool] = lambda: False) -> None:
        self.lead.call(*words)
        self._finish(" ".join(words)[:40], is_hopeless)

    def _finish(self, what: str, is_hopeless: Callable[[], bool] = lambda: False) -> None:
        """Phones the guardians until nothing is open."""

        def is_finished() -> bool:
            if is_hopeless():
                for one in self.lead.insist("operations")["operations"]:
                    if one["state"] in ("queued", "proposed"):
                        self.lead.call("operations", "cancel", str(one["operation"]))
            for code in self._open_codes():
                for guardian in self.pool:
                    guardian.call("approve", code)
            return all(state in FINISHED for state in self._states(self.lead))

        until(f"{self.lead.name} finishes `{what}`", is_finished)

    def _open_codes(self) -> set[str]:
        requests = (self.lead.call("requests") or {}).get("requests", [])
        return {request["code"] for request in requests if request["subject"] != "recovery"}

    def _invite(self, phone: Phone, role: str) -> Any:
        """Returns its acceptance. Only the upgrade past 0.8.0 may void an invitation."""
        tokens: list[Any] = []
        invitations: dict[bool, str] = {}

        def has_accepted() -> bool:
            is_old = self.world.version < [0, 9]
            if is_old not in invitations:
                invitations[is_old] = self.lead.insist("invite", role)["invitation"]
            tokens[:] = [phone.call("accept", invitations[is_old])]
            return tokens[0] is not None

        until(f"{phone.name} accepts a seat as a {role}", has_accepted)
        return tokens[0]

    def _admit(self, guardian: Phone) -> None:
        token = self._invite(guardian, "guardian")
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


def wards(guardian: Phone) -> set[str]:
    held = guardian.insist("status")["held"]
    return {journal["owner"] for journal in held if journal["phase"] == "active"}


def _holdings(journal: dict[str, Any]) -> list[Any]:
    receipts = {member["name"]: member["receipted_facts"] for member in journal["members"]}
    return [journal["epoch"], journal["facts"], journal["pending_facts"], receipts]


def _soon(look: Callable[[], Any]) -> Any:
    """For a step that a fault may make impossible: its answer, or the last failure after 10 s."""
    deadline = time.monotonic() + 10
    while not (answer := look()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return answer


def approve(guardian: Phone, request: dict[str, str]) -> bool:
    guardian.call("requests", request["request"])
    return guardian.call("approve", request["code"]) is not None
