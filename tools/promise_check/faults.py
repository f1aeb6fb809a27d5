"""Faults, within the budget: at most two guardians have a harmed disk at a time."""

import random
import shutil
import signal
import time
from pathlib import Path

from .nodes import Node, Phone, World, until
from .owner import Owner

HARMS = ("wipe", "flip", "restore_data", "restore_home")
# A guardian that is still not active by then phones its owners, to be seated afresh.
COMPLAIN_AFTER_S = 40


class Faults:
    def __init__(self, world: World, pool: list[Phone], owners: list[Owner]) -> None:
        self.world, self.pool, self.owners = world, pool, owners

    def disturb(self, draw: random.Random) -> None:
        """Faults that keep the disk have no budget."""
        devices = [device for owner in self.owners for device in owner.devices]
        newest = self.world.phones[-3:]
        node = draw.choice([*self.pool, *devices, *newest, *self.world.relays])
        kind = draw.choice(["kill", "kill", "pause", "cut", "backup"])
        with node.faulting:
            self._note(kind, node)
            if kind == "backup":
                self._back_up(node)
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

    def harm_guardian(self, draw: random.Random, half: int) -> None:
        """Each half of the pool has one victim at a time, until it has healed."""
        guardian = draw.choice(self.pool[half::2])
        self._harm(guardian, draw.choice(HARMS), draw)

        harmed_s = self.world.record.now()

        def has_healed() -> bool:
            phases = {held["owner"]: held["phase"] for held in guardian.insist("status")["held"]}
            failed = [o for o in self.owners if guardian.name in o.members]
            failed = [owner for owner in failed if phases.get(owner.name) != "active"]
            if self.world.record.now() > harmed_s + COMPLAIN_AFTER_S:
                for owner in failed:
                    owner.complaints[guardian.name] = phases.get(owner.name, "absent")
            return not failed

        until(f"{guardian.name} heals", has_healed)

    def harm_other(self, draw: random.Random) -> None:
        """An owner's first device keeps its vault, so that someone can repair the rest."""
        devices = draw.choice(self.owners).devices
        node = draw.choice([*devices, draw.choice(self.world.relays)])
        self._harm(node, draw.choice(HARMS if node in devices[1:] else HARMS[:3]), draw)

    def leave_two(self, draw: random.Random) -> None:
        """With two guardians in reach, nothing new may be acknowledged."""
        away = sorted(draw.sample(self.pool, len(self.pool) - 2), key=self.pool.index)
        for guardian in away:
            guardian.faulting.acquire()
        for guardian in away:
            guardian.cut()
        start = self.world.record.now()
        time.sleep(3)
        self.world.record.add("no_quorum", start=start)
        for guardian in away:
            guardian.mend()
            guardian.faulting.release()

    def _harm(self, node: Node, kind: str, draw: random.Random) -> None:
        backup = self._backup_of(node)
        if kind.startswith("restore") and not backup.exists():
            self._back_up(node)
            time.sleep(2)
        with node.stopped():
            if node.is_gone:
                return
            self._note(kind, node)
            if kind == "flip":
                _flip_bits(node.home / "data", draw)
            else:
                shutil.rmtree(node.home / "data", ignore_errors=True)
            if kind == "restore_home":
                shutil.rmtree(node.home / "vault")
                node.vault_restored_s = self.world.record.now()
            if kind.startswith("restore"):
                for part in ("data", "vault") if kind == "restore_home" else ("data",):
                    if (backup / part).exists():
                        shutil.copytree(backup / part, node.home / part)
        if kind == "flip" and isinstance(node, Phone):
            time.sleep(draw.uniform(0, 3))
            until(f"{node.name} scrubs", lambda: node.call("scrub") or node.is_gone)

    def _back_up(self, node: Node) -> None:
        with node.stopped():
            if not node.is_gone:
                shutil.rmtree(self._backup_of(node), ignore_errors=True)
                ignore = shutil.ignore_patterns("run")
                shutil.copytree(node.home, self._backup_of(node), ignore=ignore)

    def _backup_of(self, node: Node) -> Path:
        return self.world.folder / f"{node.name}.backup"

    def _note(self, kind: str, node: Node) -> None:
        self.world.record.add("fault", kind=kind, node=node.name)


def _flip_bits(folder: Path, draw: random.Random) -> None:
    for path in sorted(folder.glob("*")):
        if path.is_file() and (size := path.stat().st_size):
            with path.open("r+b") as file:
                for _ in range(draw.choice([0, 1, 3, 20])):
                    place = file.seek(draw.randrange(size))
                    byte = file.read(1)[0] ^ 1 << draw.randrange(8)
                    file.seek(place)
                    file.write(bytes([byte]))
