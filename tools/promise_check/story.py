"""One run: load under faults, a calm, each guardian alone, then the loss of nearly everything."""

import itertools
import random
import shutil
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from .check import NO_LOGS
from .crew import Crew
from .crowd import WAKE, Crowd
from .deletion import Deleter, can_skip_waits
from .faults import Faults
from .nodes import Phone, World, until
from .owner import Owner, wards
from .phases import Traveller
from .slowness import KINDS, serves_again, slowed

TURN_BYTES = (100, 300_000)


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

    def play(self, seconds: float, is_rotting: bool, is_slow: bool) -> None:
        self._each(Owner.deal_against_a_rival)
        self.faults.is_rotting = is_rotting
        travels = Crew(self.world, "travels")
        travels.add(lambda _: Traveller(self.world, self.seed).play())
        if can_skip_waits():
            travels.add(lambda _: Deleter(self.world, self.seed).play())
        else:
            print("deletion is not checked: `unshare --time` does not work here", flush=True)
        if is_slow:
            self._overload(seconds)
        else:
            self._storm(seconds)
        travels.stop()
        self._each(self._calm)
        # Replicas must come to hold the same before any restart can help them to.
        for guardian in self.pool:
            self._wait_until_held(guardian)
        if spent := self._take_turns("turns", may_lack_logs=True):
            for owner in spent:
                owner.renew_logs()
            for guardian in self.pool:
                self._wait_until_held(guardian)
            self._take_turns("turns-again", may_lack_logs=False)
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
        crew.add(faults.move_phone, 3)
        crew.add(lambda draw: draw.choice(self.world.relays).read_metrics(), 0.3)
        for _ in range(2):
            crew.add(faults.doze, 1)
        if len(self.world.relays) > 2:
            crew.add(faults.cut_relays, 5)
        if self.world.limits:
            self.world.record.add("narrow")
        time.sleep(seconds)
        crew.stop()
        changes.stop()
        load.stop()

    def _overload(self, seconds: float) -> None:
        """The storm, with slow relays and a crowd. Then a rush for each kind of slowness."""
        self.world.record.add("slow")
        crowd = Crowd(self.world, self.seed)
        crowd.found()

        def slow_down(draw: random.Random) -> None:
            with slowed(self.world, draw.choice(KINDS), draw):
                time.sleep(draw.uniform(8, 20))

        crew = Crew(self.world, f"{self.seed} slow")
        crew.add(slow_down, 1)
        crew.add(lambda _: crowd.come_back(crowd.phones, ("500ms", "3s", "15s")), 1)
        self._storm(seconds)
        crew.stop()
        self._calm_on_the_same_relays(crowd)
        load = self._load("rush")
        changes = self._for_owners("rush changes", Owner.change, 1.5)
        crew = Crew(self.world, f"{self.seed} rush faults")
        crew.add(self.faults.kill_phone, 1)
        for turn, kind in enumerate(KINDS):
            self._rush(crowd, turn, kind)
        crew.stop()
        changes.stop()
        load.stop()
        crowd.settle(crowd.phones)

    def _calm_on_the_same_relays(self, crowd: Crowd) -> None:
        """No node restarts, so whatever the storm left stuck must show."""
        start = self.world.record.now()
        self._each(self._calm)
        for guardian in self.pool:
            self._wait_until_held(guardian)
        for relay in self.world.relays:
            serves_again(relay, partial(crowd.settle, crowd.phones))
        self.world.record.add("calm", start=start)

    def _rush(self, crowd: Crowd, turn: int, kind: str) -> None:
        """A third of the crowd and one relay miss some saves. Those phones then return first."""
        draw = random.Random(f"{self.seed} rush {turn}")
        late, others = crowd.split(turn)
        stale, start = draw.choice(self.world.relays), self.world.record.now()
        with stale.stopped():
            if draw.random() < 0.5:
                shutil.rmtree(stale.home / "data")
            crowd.settle(others)
        until(f"{stale.name} is back", stale.read_metrics)
        back, refusals = self.world.record.now(), self._refusals()
        with slowed(self.world, kind, draw):
            self.faults.wake_together()
            time.sleep(4)
            crowd.come_back(late)
            crowd.come_back(crowd.phones, ("3s", WAKE, WAKE))
        self.world.record.add("rush", start=start, back=back, kind=kind, stale=stale.name)
        self.world.record.add("refusals", count=self._refusals() - refusals)

    def _refusals(self) -> int:
        return sum(relay.read_metrics().get("busy_sent_total", 0) for relay in self.world.relays)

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

    def _take_turns(self, name: str, may_lack_logs: bool) -> list[Owner]:
        """No two phones are online together, and one wake of each must acknowledge a save.

        Gives the owners whose save was refused because they have used up their logs.
        """
        draw = random.Random(f"{self.seed} turns")
        saves: list[tuple[Phone, str]] = []
        spent: list[Owner] = []
        leads = [owner.lead for owner in self.owners]
        with ExitStack() as night:
            for phone in self.world.phones:
                night.enter_context(phone.asleep())
            for owner, size in itertools.product(self.owners, TURN_BYTES):
                owner.lead.call("put", f"{name}/{size}", value=draw.randbytes(size))
                if not (may_lack_logs and NO_LOGS in owner.lead.last_error):
                    saves.append((owner.lead, f"{name}/{size}"))
                elif owner not in spent:
                    spent.append(owner)
            for phone in (*leads, *self.pool, *leads):
                phone.insist("sync")
            for lead, key in saves:
                if lead.call("get", key, "--settled") is None:
                    self.world.record.add("late", node=lead.name, key=key)
        return spent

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
