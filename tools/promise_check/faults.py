"""Faults, within the budget: at most two guardians have a harmed disk at a time."""

import os
import random
import shutil
import signal
import time
from pathlib import Path

from .moves import move
from .nodes import Node, Phone, World, until
from .owner import Owner

DATA_HARMS = ("wipe", "flip", "flip", "tear", "restore_data")
HARMS = (*DATA_HARMS, "restore_home")


class Faults:
    def __init__(self, world: World, pool: list[Phone], owners: list[Owner]) -> None:
        self.world, self.pool, self.owners = world, pool, owners
        self.is_rotting = False
        self._first_harms = {1: "restore_unseated"}

    def back_up_unseated(self) -> None:
        for guardian in self.pool:
            guardian.insist("card")
            self._back_up(guardian, self._backup_of(guardian, "unseated"))

    def disturb(self, draw: random.Random) -> None:
        """Faults that keep the disk have no budget."""
        devices = [device for owner in self.owners for device in owner.devices]
        newest = self.world.phones[-3:]
        node = draw.choice([*self.pool, *devices, *newest, *self.world.relays])
        self._strike(node, draw.choice(["kill", "kill", "pause", "cut", "backup"]), draw)

    def kill_phone(self, draw: random.Random) -> None:
        self._strike(draw.choice([*self.pool, *draw.choice(self.owners).devices]), "kill", draw)

    def move_phone(self, draw: random.Random) -> None:
        move(draw.choice([*self.pool, *draw.choice(self.owners).devices]), draw)

    def _strike(self, node: Node, kind: str, draw: random.Random) -> None:
        with node.faulting:
            self._note(kind, node)
            if kind == "backup":
                self._back_up(node, self._backup_of(node))
            elif kind == "pause":
                node.send(signal.SIGSTOP)
                time.sleep(draw.uniform(0.2, 3))
                node.send(signal.SIGCONT)
            elif kind == "cut" and isinstance(node, Phone):
                node.cut()
                time.sleep(draw.uniform(0.2, 4))
                node.mend()
            else:
                node.kill()
                time.sleep(draw.uniform(0, 1.5))
                node.start()

    def doze(self, draw: random.Random) -> None:
        """A phone sleeps, but for a few wakes, some too short for their work."""
        phone = draw.choice([*self.pool, *draw.choice(self.owners).devices])
        with phone.asleep():
            self._note("sleep", phone)
            for _ in range(draw.randint(1, 3)):
                time.sleep(draw.uniform(0, 1.5))
                phone.call("sync", "--at-most", draw.choice(["50ms", "500ms", "5s"]))

    def cut_relays(self, draw: random.Random) -> None:
        """Some or all of the relays fall silent, while the guardians keep coming back together."""
        relays = draw.sample(self.world.relays, draw.randint(1, len(self.world.relays)))
        wires = [wire for relay in relays for wire in relay.wires]
        self.world.record.add("fault", kind="cut_relays", node="relays")
        for wire in wires:
            wire.cut()
        for _ in range(draw.randint(1, 6)):
            time.sleep(draw.uniform(0.5, 3.5))
            self.wake_together()
        for wire in wires:
            wire.mend()

    def harm_guardian(self, draw: random.Random, half: int) -> None:
        """Each half of the pool has one victim at a time, until it has healed."""
        guardians = self.pool[half::2]

        def have_healed() -> bool:
            failed = [o.is_let_down_by(guardian) for o in self.owners for guardian in guardians]
            return not any(failed)

        until(f"half {half} of the guardians is well", have_healed)
        victim, kind = draw.choice(guardians), draw.choice([*HARMS, "restore_unseated"])
        self._harm(victim, self._first_harms.pop(half, kind), draw)
        until(f"{victim.name} heals", have_healed)

    def harm_other(self, draw: random.Random) -> None:
        """An owner's first device keeps its vault, so that someone can repair the rest."""
        devices = draw.choice(self.owners).devices
        node = draw.choice([*devices, draw.choice(self.world.relays)])
        self._harm(node, draw.choice(HARMS if node in devices[1:] else DATA_HARMS), draw)

    def leave_two(self, draw: random.Random) -> None:
        """With two guardians in reach, nothing new may be acknowledged."""
        away = sorted(draw.sample(self.pool, len(self.pool) - 2), key=self.pool.index)
        for guardian in away:
            guardian.faulting.acquire()
        for guardian in away:
            guardian.cut()
        start = self.world.record.now()
        time.sleep(3)
        self.world.record.add("no_quorum", start=start, owners=[o.name for o in self.owners])
        for guardian in away:
            guardian.mend()
            guardian.faulting.release()

    def wake_together(self) -> None:
        for guardian in self.pool:
            if guardian.faulting.acquire(blocking=False):
                guardian.kill()
                guardian.start()
                guardian.faulting.release()

    def _harm(self, node: Node, kind: str, draw: random.Random) -> None:
        if self.is_rotting:
            kind = draw.choice(["flip", "tear"])
        backup = self._backup_of(node, "unseated" if kind == "restore_unseated" else "backup")
        parts = ("data", "vault") if kind in ("restore_home", "restore_unseated") else ("data",)
        if kind.startswith("restore") and not backup.exists():
            self._back_up(node, backup)
            time.sleep(2)
        with node.stopped():
            if node.is_gone:
                return
            self._note(kind, node)
            if kind == "flip":
                _flip_bits(node.home / "data", draw)
            elif kind == "tear":
                _tear_a_file(node.home / "data", draw)
            elif kind == "wipe":
                shutil.rmtree(node.home / "data", ignore_errors=True)
            else:
                node.put_back(backup, parts)
            if "vault" in parts:
                node.vault_restored_s = self.world.record.now()
        # A guardian counts as healed only after a scrub. A device may have to find out by reading.
        is_scrubbed = node in self.pool or draw.random() < 0.5
        if kind in ("flip", "tear") and isinstance(node, Phone) and is_scrubbed:
            time.sleep(draw.uniform(0, 1 if self.is_rotting else 3))
            until(f"{node.name} scrubs", lambda: node.call("scrub") or node.is_gone)

    def _back_up(self, node: Node, backup: Path) -> None:
        with node.stopped():
            if not node.is_gone:
                shutil.rmtree(backup, ignore_errors=True)
                ignore = shutil.ignore_patterns("run")
                shutil.copytree(node.home, backup, ignore=ignore)

    def _backup_of(self, node: Node, kind: str = "backup") -> Path:
        return self.world.folder / f"{node.name}.{kind}"

    def _note(self, kind: str, node: Node) -> None:
        self.world.record.add("fault", kind=kind, node=node.name)


def _flip_bits(folder: Path, draw: random.Random) -> None:
    """In one file or in all, so that damage to one cannot always hide behind another's repair."""
    files = _files(folder)
    for path in draw.choice([files, draw.sample(files, min(1, len(files)))]):
        size = path.stat().st_size
        with path.open("r+b") as file:
            for _ in range(draw.choice([1, 3, 20])):
                place = file.seek(draw.randrange(draw.choice([size, size, min(size, 4096)])))
                byte = file.read(1)[0] ^ 1 << draw.randrange(8)
                file.seek(place)
                file.write(bytes([byte]))


def _tear_a_file(folder: Path, draw: random.Random) -> None:
    if files := _files(folder):
        path = draw.choice(files)
        if draw.random() < 0.5:
            path.unlink()
        else:
            os.truncate(path, draw.randrange(path.stat().st_size))


def _files(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*") if path.is_file() and path.stat().st_size)
