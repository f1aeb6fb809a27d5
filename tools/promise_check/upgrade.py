"""Updates real homes and a relay in place, from each earlier program to a new one, amid open work.

    python3 -m tools.promise_check.upgrade OLD_PROGRAM... NEW_PROGRAM

At the update, saves are pending, a rotation is open, a compaction has waited for 20 of its 30 days,
and three phones are at different steps of a move. Everything must show as before, and all of that
must finish. Three guardians must then restore every value. The folder of a failed run is kept.
"""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

from .deletion import DAY_S, LINGER_S, can_skip_waits
from .half_moves import HalfMove, Step
from .nodes import Phone, Stalled, World, until
from .owner import Owner

SIZES = (0, 100, 40_000, 70_000, 3 << 20)
WAIT_DAYS, SERVED_DAYS = 30, 20
# Before it, no phone could move, and waits went by the wall clock, which this check cannot set.
FIRST_WITH_MOVES_AND_UPTIME = [0, 6, 0]
# Earlier relays confirm an upload up to a second before they sync it.
FIRST_WITH_DURABLE_UPLOADS = [0, 7, 0]
OLD_RELAYS_SYNC_S = 3


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("old", type=Path, nargs="+")
    parser.add_argument("new", type=Path)
    arguments = parser.parse_args()
    for program in (*arguments.old, arguments.new):
        if not program.is_file():
            parser.error(f"{program} is missing")
    if not can_skip_waits():
        parser.error("the compaction's wait needs `unshare --time`, which does not work here")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    passed = [passes(old.resolve(), arguments.new.resolve()) for old in arguments.old]
    return 0 if all(passed) else 1


def passes(old: Path, new: Path) -> bool:
    folder = Path(tempfile.mkdtemp(prefix="upgrade-"))
    world = World(str(old), folder, is_narrow=False)
    release = ".".join(map(str, world.version))
    print(f"from {release}: running in {folder}", flush=True)
    upgrade = Upgrade(world)
    try:
        upgrade.play(str(new))
    except Stalled as stall:
        upgrade.unmet.append(f"that {stall}")
    finally:
        world.close()
    for what in upgrade.unmet:
        print(f"from {release}: expected {what}", flush=True)
    if not upgrade.unmet:
        shutil.rmtree(folder)
        print(f"from {release}: passed, with {len(upgrade.moves)} moves", flush=True)
    return not upgrade.unmet


class Upgrade:
    def __init__(self, world: World) -> None:
        self.world = world
        self.unmet: list[str] = []
        self.moves: list[HalfMove] = []
        self._is_recent = world.version >= FIRST_WITH_MOVES_AND_UPTIME
        self._draw = random.Random(1)
        self._shown: dict[Phone, list[Any]] = {}
        world.add_relays(1)
        self._owner = Owner(world, "owner", [], seed=1)
        self._guardians: list[Phone] = []

    def play(self, program: str) -> None:
        self._live()
        served_days = SERVED_DAYS if self._is_recent else 0
        self._pass_days(served_days)
        self._leave_work_open()
        values = values_of(self._owner.lead)
        self._update(program)
        self._finish_open_work(values)
        self._finish_compaction(WAIT_DAYS - served_days)
        self._recover(values)

    def _live(self) -> None:
        """Several epochs, of which one starts a compaction with the guardians' yeses."""
        owner = self._owner
        owner.pool += [self.world.add_phone(f"guardian-{n}") for n in range(6)]
        owner.found()
        changes = owner.rotate, owner.swap_device, owner.swap_guardian, owner.compact, owner.rotate
        for size, change in zip(SIZES, changes):
            for device, key in ((owner.lead, f"value/{size}"), (owner.devices[1], "overwritten")):
                self._save(device, key, size, "--wait")
            until("the devices agree", lambda: self._all_show(values_of(owner.lead)))
            change()
        names = {member["name"] for member in owner.lead.journal()["members"]}
        self._guardians = [phone for phone in owner.pool if phone.name in names]

    def _leave_work_open(self) -> None:
        """Three saves and a rotation reach the relay, and only two guardians."""
        (lead, second), guardians = self._owner.devices, self._guardians
        self._wait_until_held()
        for phone in self.world.phones:
            phone.kill()
        self._begin_move(guardians[2], Step.ASKED)
        self._begin_move(guardians[3], Step.PARCEL_LOST)
        self._save(second, "pending/moving", 100)
        second.insist("sync")
        self._begin_move(second, Step.PARCEL_WRITTEN)
        for size in (100, 200_000):
            self._save(lead, f"pending/{size}", size)
        lead.insist("rotate")
        for phone in (lead, *guardians[:2], lead):
            phone.insist("sync")
        self._expect(lead.journal()["pending_facts"], "pending saves")
        self._expect(operations(lead)[-1] == "proposed", "an open rotation")
        self._expect(has_history(lead), "a compaction that still waits")
        for phone in (lead, second, *guardians):
            if phone not in self._shown:
                self._shown[phone] = shown(phone)

    def _begin_move(self, phone: Phone, step: Step) -> None:
        if self._is_recent:
            phone.insist("sync")
            self._shown[phone] = shown(phone)
            self.moves.append(HalfMove(phone, step))

    def _update(self, program: str) -> None:
        """With the relay down, each phone can show only what it has kept itself."""
        if self.world.version < FIRST_WITH_DURABLE_UPLOADS:
            time.sleep(OLD_RELAYS_SYNC_S)
        self.world.relays[0].kill()
        self.world.install(program)
        for move in self.moves:
            self.unmet += move.finish()
        for phone, before in self._shown.items():
            after = shown(phone)
            self._expect(after == before, f"{phone.name} to show {before}, and not {after}")

    def _finish_open_work(self, values: dict[str, list[str]]) -> None:
        lead, last = self._owner.lead, self._guardians[-1]
        facts = lead.journal()["facts"]
        for node in (*self.world.relays, last):
            node.start()
        until("the relay alone hands on the saves", lambda: last.journal()["facts"] >= facts)
        for phone in self.world.phones:
            phone.start()
        lead.insist("wait")
        until("the rotation is done", lambda: operations(lead)[-1] == "done")
        until("both devices show every value as settled", partial(self._all_show, values))
        self._wait_until_held()

    def _finish_compaction(self, days_left: int) -> None:
        """It keeps its time served and its yeses, and now needs each device's consent (R17)."""
        lead, second = self._owner.devices
        self._pass_days(days_left - 1)
        self._expect(has_history(lead), "nothing to be dropped a day before the wait ends")
        with second.stopped():
            self._pass_days(2, but=second)
            self._expect(has_history(lead), "nothing to be dropped while a device is silent")
            second.slept_s += 2 * DAY_S
        until("the compaction is released", lambda: not any(map(has_history, (lead, second))))
        self._wait_until_held()

    def _recover(self, values: dict[str, list[str]]) -> None:
        """Two of the three that are left have moved."""
        left = self._guardians[2:]
        for phone in self.world.phones:
            if phone not in left:
                phone.destroy()
        with self.world.relays[0].stopped():
            shutil.rmtree(self.world.relays[0].home / "data")
        self._owner.race(left)
        self._expect(self._all_show(values), "the recovery to restore every value")

    def _pass_days(self, days: int, but: Phone | None = None) -> None:
        for phone in (*self._owner.devices, *self._guardians):
            if phone is not but:
                with phone.asleep():
                    phone.slept_s += days * DAY_S
        time.sleep(LINGER_S)

    def _wait_until_held(self) -> None:
        for guardian in self._guardians:
            until(f"{guardian.name} holds everything", partial(self._owner.is_held_by, guardian))

    def _all_show(self, values: dict[str, list[str]]) -> bool:
        return all(values_of(device, "--settled") == values for device in self._owner.devices)

    def _save(self, device: Phone, key: str, size: int, *wait: str) -> None:
        saved = device.call("put", key, *wait, value=self._draw.randbytes(size))
        self._expect(saved, f"a save of {key}")

    def _expect(self, is_met: object, what: str) -> None:
        if not is_met:
            self.unmet.append(what)


def shown(phone: Phone) -> list[Any]:
    status = phone.insist("status")
    journal = status["own"] or status["held"][0]
    parts = [journal[part] for part in ("owner", "phase", "epoch", "facts", "pending_facts")]
    parts.append([(one["name"], one["role"], one["receipted_facts"]) for one in journal["members"]])
    if status["own"]:
        parts += [values_of(phone, *scope) for scope in ((), ("--settled",), ("--history",))]
    return parts


def values_of(device: Phone, *scope: str) -> dict[str, list[str]]:
    return {
        entry["key"]: [
            device.insist("get", entry["key"], "--nth", str(nth + 1), *scope)["digest"]
            for nth in range(len(entry["versions"]))
        ]
        for entry in device.insist("list", *scope)["keys"]
    }


def has_history(device: Phone) -> bool:
    """Whether it still has the largest value that was overwritten before the compaction."""
    entries = device.insist("list", "overwritten", "--history")["keys"]
    return any(version["bytes"] == SIZES[2] for one in entries for version in one["versions"])


def operations(device: Phone) -> list[str]:
    listed = device.insist("operations")["operations"]
    return [one["state"] for one in sorted(listed, key=lambda one: one["operation"])]


if __name__ == "__main__":
    sys.exit(main())
