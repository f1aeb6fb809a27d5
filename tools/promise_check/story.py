"""One run: load under faults, a calm, each guardian alone, then the loss of nearly everything."""

import random
import shutil
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from .faults import Faults
from .nodes import Phone, Stalled, World, until
from .owner import Owner, wards

Step = Callable[[random.Random], object]
TURN_BYTES = (100, 300_000)


class Crew:
    """Threads that each repeat one step until they are stopped. With no gap, a step runs once."""

    def __init__(self, world: World, seed: str) -> None:
        self._world, self._seed = world, seed
        self._stop = threading.Event()
        self._threads: list[threading.Thread] = []

    def add(self, step: Step, gap_s: float | None = None) -> None:
        draw = random.Random(f"{self._seed} {len(self._threads)}")
        thread = threading.Thread(target=self._work, args=(step, gap_s, draw), daemon=True)
        self._threads.append(thread)
        thread.start()

    def stop(self) -> None:
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def _work(self, step: Step, gap_s: float | None, draw: random.Random) -> None:
        try:
            if gap_s is None:
                step(draw)
            while gap_s is not None and not self._stop.wait(draw.uniform(0, 2 * gap_s)):
                step(draw)
        except Stalled as stall:
            self._world.record.add("stalled", what=str(stall))
        except Exception:  # noqa: BLE001 - a broken thread must fail the run, not vanish.
            self._world.record.add("stalled", what=traceback.format_exc())


class Story:
    def __init__(self, world: World, seed: int, identities: int) -> None:
        self.world, self.seed = world, seed
        self.pool = [world.add_phone(f"guardian-{index}") for index in range(6)]
        self.owners = [Owner(world, f"owner{n}", self.pool, seed) for n in range(identities)]
        self.faults = Faults(world, self.pool, self.owners)

    def begin(self, large_bytes: int) -> None:
        self.faults.back_up_unseated()
        self._each(Owner.found)
        value = random.Random(self.seed).randbytes(large_bytes)
        self.owners[0].lead.call("put", "once/large", value=value)

    def upgrade(self, binary: str, after_s: float) -> None:
        """It comes amid saves and changes. Backups that the old program made stay in use."""
        load = self._load("old")
        changes = self._for_owners("old changes", Owner.change_as_of_old, 1)
        crew = Crew(self.world, f"{self.seed} old faults")
        for _ in range(3):
            crew.add(self.faults.disturb, 0.7)
        time.sleep(after_s)
        crew.stop()
        self.world.upgrade(binary)
        changes.stop()
        load.stop()
        self._each(self._calm)

    def play(self, seconds: float, is_rotting: bool) -> None:
        self._each(Owner.deal_against_a_rival)
        self.faults.is_rotting = is_rotting
        self._storm(seconds)
        self._each(self._calm)
        # Replicas must come to hold the same before any restart can help them to.
        for guardian in self.pool:
            self._wait_until_held(guardian)
        self._take_turns()
        for guardian in self.pool:
            self._leave_only(guardian)
        self._disaster()
        self._each(self._recover)

    def _storm(self, seconds: float) -> None:
        faults = self.faults
        load = self._load("storm")
        changes = self._for_owners("changes", Owner.change, 1.5)
        crew = Crew(self.world, f"{self.seed} faults")
        for _ in range(3):
            crew.add(faults.disturb, 0.7)
        for half in range(2):
            crew.add(partial(faults.harm_guardian, half=half), 0.3 if faults.is_rotting else 3)
        for _ in range(3 if faults.is_rotting else 1):
            crew.add(faults.harm_other, 0.5 if faults.is_rotting else 2.5)
        crew.add(faults.leave_two, 12)
        crew.add(lambda draw: draw.choice(self.world.relays).read_metrics(), 0.3)
        for _ in range(2):
            crew.add(faults.doze, 1)
        if faults.has_trunks:
            crew.add(faults.cut_trunks, 5)
        if self.world.limits:
            self.world.record.add("narrow")
        time.sleep(seconds)
        crew.stop()
        changes.stop()
        load.stop()

    def _calm(self, owner: Owner) -> None:
        def guardians_are_well() -> bool:
            owner.repair()
            return sum(map(owner.is_let_down_by, self.pool)) == 0

        until(f"the guardians of {owner.name} are active", guardians_are_well)

        def devices_agree() -> bool:
            views = [device.call("list", "--settled") for device in owner.devices]
            if views[0] is not None and all(view == views[0] for view in views):
                return True
            # A device that was put back just now may tell its owner only after the first repair.
            if any(device.vault_restored_s >= 0 for device in owner.devices):
                owner.repair()
            return False

        until(f"the devices of {owner.name} show the same values", devices_agree)
        for device in owner.devices:
            owner.read_everything(device)

    def _wait_until_held(self, guardian: Phone) -> list[Owner]:
        start = self.world.record.now()
        owners = [owner for owner in self.owners if guardian.name in owner.members]
        for owner in owners:
            until(f"{guardian.name} holds all of {owner.name}", partial(owner.is_held_by, guardian))
        self.world.record.add("held", node=guardian.name, start=start)
        return owners

    def _take_turns(self) -> None:
        """No two phones are online together, and one wake of each must acknowledge a save."""
        draw = random.Random(f"{self.seed} turns")
        saves = [
            (owner.lead, f"turns/{size}", size) for owner in self.owners for size in TURN_BYTES
        ]
        leads = [owner.lead for owner in self.owners]
        with ExitStack() as night:
            for phone in self.world.phones:
                night.enter_context(phone.asleep())
            for lead, key, size in saves:
                lead.call("put", key, value=draw.randbytes(size))
            for phone in (*leads, *self.pool, *leads):
                phone.insist("sync")
            for lead, key, _ in saves:
                if lead.call("get", key, "--settled") is None:
                    self.world.record.add("late", node=lead.name, key=key)

    def _leave_only(self, guardian: Phone) -> None:
        """Wiped devices must get everything from this one, so no other replica hides its damage."""
        owners = self._wait_until_held(guardian)
        time.sleep(1)
        leads = [owner.lead for owner in owners]
        others = [phone for phone in self.world.phones if phone not in (guardian, *leads)]
        with ExitStack() as away:
            for phone in others:
                away.enter_context(phone.stopped())
            with ExitStack() as wiping:
                for node in (*self.world.relays, *leads, guardian):
                    wiping.enter_context(node.stopped())
                for node in (*self.world.relays, *leads):
                    shutil.rmtree(node.home / "data")
            self.world.record.add("alone", node=guardian.name)
            self._each(lambda owner: owner.read_everything(owner.lead) if owner in owners else None)
            # After a stall, these show how far each had come.
            for phone in (guardian, *leads):
                phone.call("status")
            for relay in self.world.relays:
                relay.read_metrics()

    def _disaster(self) -> None:
        """It strikes mid-save and mid-rotation, while the newest saves have the fewest holders."""
        for guardian in self.pool[2:4]:
            guardian.cut()
        load = self._load("disaster")
        time.sleep(4)
        for owner in self.owners:
            owner.lead.call("rotate")
        doomed = [phone for phone in self.world.phones if phone not in self.pool[2:]]
        for phone in doomed:
            phone.is_gone = True
        for node in (*self.world.relays, *doomed):
            node.kill()
        for phone in doomed:
            phone.destroy()
        load.stop()
        for relay in self.world.relays:
            shutil.rmtree(relay.home / "data")
            relay.start()
        for guardian in self.pool[2:4]:
            guardian.mend()
        self.world.record.add("disaster")

    def _recover(self, owner: Owner) -> None:
        owner.race([one for one in self.pool[2:] if owner.name in wards(one)])
        owner.read_everything(owner.lead)
        for phone in (owner.lead, *self.pool[2:]):
            phone.call("chain", owner.name)
        self.world.record.add("restored", owner=owner.name, node=owner.lead.name)

    def _load(self, name: str) -> Crew:
        crew = Crew(self.world, f"{self.seed} {name}")
        for owner in self.owners * (8 if self.world.limits else 4):
            crew.add(owner.use, 0.03)
        for owner in self.owners:
            crew.add(owner.use_archive, 1)
        return crew

    def _for_owners(self, name: str, step: Callable[[Owner], None], gap_s: float | None) -> Crew:
        def act(owner: Owner, _: random.Random) -> None:
            step(owner)

        crew = Crew(self.world, f"{self.seed} {name}")
        for owner in self.owners:
            crew.add(partial(act, owner), gap_s)
        return crew

    def _each(self, step: Callable[[Owner], None]) -> None:
        self._for_owners("each", step, None).stop()
