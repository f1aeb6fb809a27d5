"""One more owner, who deletes their identity, thinks better of it, and deletes it again (R18).

Its phones sit out the waits in time namespaces, where the machine has been up for longer.
"""

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial

from .nodes import Phone, World, after_sleep, until
from .owner import THRESHOLD, Owner
from .record import Entry, where

NAME = "deleter"
DAY_S = 86_400
# Long enough for guardians who are all online to agree on the end, if they would.
LINGER_S = 4


def can_skip_waits() -> bool:
    command = [*after_sleep(1000 * DAY_S), "cat", "/proc/uptime"]
    try:
        return float(subprocess.check_output(command).split()[0]) > 1000 * DAY_S
    except (OSError, subprocess.CalledProcessError):
        return False


class Deleter(Owner):
    def __init__(self, world: World, seed: int) -> None:
        super().__init__(world, NAME, [world.add_phone(f"witness-{n}") for n in range(6)], seed)

    def play(self) -> None:
        self.found()
        guardians = [one for one in self.pool if one.name in self.members]
        phones = [*self.devices, *guardians]
        self._live_on(phones, days=0)
        self._operate("delete-account")
        self._until_all(phones, "count the wait", _waits)
        self.devices[1].insist("delete-account", "--cancel")
        self._until_all(phones, "hear of the cancellation", lambda it: not _waits(it))
        self._live_on(phones, days=31)

        self.lead.insist("delete-account")
        until("the deletion has a code", self._open_codes)
        for guardian in guardians[: THRESHOLD - 1]:
            guardian.insist("approve", *self._open_codes())
        self._live_on(phones, days=31)
        self._finish("delete-account")
        self._until_all(phones, "count the wait", _waits)
        # It will be away at the end.
        self.devices[1].insist("delete-account", "--final", "--wait")
        self._live_on(phones, days=29)

        self._end(phones, away=[self.devices[1], guardians[0]])
        for phone in (*self.pool, *self.devices):
            phone.destroy()

    def _live_on(self, phones: list[Phone], days: int) -> None:
        """After that many days, saves are still acknowledged and nothing has gone."""
        self._sleep(phones, days)
        time.sleep(LINGER_S if days else 0)
        for key in ("often/0", f"once/{next(self._numbers)}"):
            value = self.random.randbytes(100_000)
            until(f"{NAME} saves", partial(self.lead.call, "put", key, "--wait", value=value))
        for phone in phones:
            self._look(phone)

    def _end(self, phones: list[Phone], away: list[Phone]) -> None:
        """Two phones miss the end. Then copies from before it come back, in part and whole."""
        copies = {phone: self.world.folder / f"{phone.name}.undeleted" for phone in away}
        with ExitStack() as night:
            for phone, copy in copies.items():
                night.enter_context(phone.stopped())
                shutil.copytree(phone.home, copy, ignore=shutil.ignore_patterns("run"))
            self.world.record.add("may_end", owner=NAME)
            self._sleep(phones, 2)
            self._until_all([one for one in phones if one not in away], "drop it", _is_gone)
        self._until_all(away, "drop it", _is_gone)
        for parts in (("data",), ("data", "vault")):
            for phone, copy in copies.items():
                with phone.asleep():
                    phone.put_back(copy, parts)
                    self._look(phone)
            self._until_all(away, "drop it again", _is_gone)
        for phone in phones:
            self._look(phone)
        self.world.record.add("deleted", owner=NAME)

    @staticmethod
    def _sleep(phones: list[Phone], days: int) -> None:
        for phone in phones:
            with phone.asleep():
                phone.slept_s += days * DAY_S

    def _until_all(self, phones: list[Phone], what: str, holds: Callable[[Entry], bool]) -> None:
        def has_come(phone: Phone) -> bool:
            return holds(phone.journal())

        for phone in phones:
            until(f"{phone.name} and the others {what}", partial(has_come, phone))

    def _look(self, phone: Phone) -> None:
        phone.call("status")
        if phone in self.devices:
            phone.call("list", "--settled")
            phone.call("get", "often/0")


def _waits(status: Entry) -> bool:
    return status["deleting_s"] is not None


def _is_gone(status: Entry) -> bool:
    return bool(status["phase"] == "deleted" and status["facts"] == 0)


def violations(events: dict[str, list[Entry]], answers: dict[str, list[Entry]]) -> Iterator[str]:
    """Nothing is deleted before its time, and no phone that has said so shows a value again."""
    ends = {event["owner"]: event["end"] for event in events["may_end"]}
    said: dict[str, float] = {}
    for call in answers["status"]:
        for status in (call["out"]["own"], *call["out"]["held"]):
            if status and status["phase"] == "deleted":
                said.setdefault(call["node"], call["end"])
                if call["end"] < ends.get(status["owner"], float("inf")):
                    yield f"{where(call)} has deleted {status['owner']} too early"
    for call in answers["list"] + answers["get"]:
        is_late = call["start"] > said.get(call["node"], float("inf"))
        if is_late and call["out"].get("keys", True):
            yield f"{where(call)} shows values of a deleted identity"
