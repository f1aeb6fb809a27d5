"""Carries out a plan, and keeps the faults for which it saw proof."""

import itertools
import time
from collections.abc import Generator
from dataclasses import dataclass

from . import notes
from .machine import Machine
from .network import Network
from .plan import MACHINES, RELAYS, Fault, Kind

# It starts a fault, yields while that lasts, ends it, and yields the machines that it proved hit.
Steps = Generator[list[Machine], None, None]


class Ended(Exception):
    """A process ended that nobody had ended."""


@dataclass(frozen=True)
class Hit:
    kind: Kind
    machine: int
    time_s: float


def inject(faults: list[Fault], fleet: list[Machine], network: Network, zero_s: int) -> list[Hit]:
    """`zero_s` is when the load starts. A step that takes long delays those after it."""
    agenda = [(fault.start_s, number) for number, fault in enumerate(faults)]
    agenda += [(fault.end_s, number) for number, fault in enumerate(faults)]
    begun: dict[int, tuple[Steps, float]] = {}
    hits = []
    for due_s, number in sorted(agenda):
        time.sleep(max(0, zero_s + due_s - time.time()))
        check_running(fleet)
        fault = faults[number]
        if number in begun:
            steps, time_s = begun[number]
            hits += [Hit(fault.kind, machine.index, time_s) for machine in next(steps)]
            continue
        print(f"{time.time() - zero_s:5.1f} s: {fault.kind.value} of", *fault.victims, flush=True)
        steps = steps_of(fault, fleet, network)
        begun[number] = (steps, time.time())
        next(steps)
    return hits


def check_running(fleet: list[Machine]) -> None:
    for machine in fleet:
        if machine.powered and machine.process.poll() is not None:
            raise Ended(f"a process ended with {machine.process.returncode}: see {machine.log}")


def steps_of(fault: Fault, fleet: list[Machine], network: Network) -> Steps:
    victims = [fleet[index] for index in fault.victims if fleet[index].powered]
    match fault.kind:
        case Kind.POWER_LOSS:
            return lose_power(victims, fleet)
        case Kind.DESTRUCTION:
            return destroy(victims)
        case Kind.PAUSE:
            return pause(victims)
        case Kind.PARTITION | Kind.ONE_WAY:
            return partition(fault, fleet, network)


def lose_power(victims: list[Machine], fleet: list[Machine]) -> Steps:
    cut(victims)
    yield []
    for machine in victims:
        machine.mount()
        notes.catch_up(machine, [it for it in fleet if not it.powered and it not in victims])
    hit = [machine for machine in victims if machine.has_lost_witness()]
    for machine in victims:
        machine.start()
    yield hit


def destroy(victims: list[Machine]) -> Steps:
    """A relay returns with an empty disk. A host does not, since its phones are lost."""
    had_data = [machine for machine in victims if machine.data.exists()]
    cut(victims)
    yield []
    for machine in victims:
        machine.destroy_disk()
        machine.mount()
    hit = [machine for machine in had_data if not machine.data.exists()]
    for machine in victims:
        if machine.index in RELAYS:
            machine.start()
    yield hit


def cut(victims: list[Machine]) -> None:
    """Each step is taken on all before the next, so that none works on while others go down."""
    for step in (Machine.pause, Machine.cut_disk, Machine.switch_off):
        for machine in victims:
            step(machine)


def pause(victims: list[Machine]) -> Steps:
    for machine in victims:
        machine.pause()
    yield []
    yield [machine for machine in victims if machine.resume()]


def partition(fault: Fault, fleet: list[Machine], network: Network) -> Steps:
    others = set(MACHINES) - set(fault.victims)
    pairs = list(itertools.product(others, fault.victims))
    if fault.kind == Kind.PARTITION:
        pairs += itertools.product(fault.victims, others)
    before = network.lost_packets()
    network.block(pairs)
    yield []
    network.block([])
    after = network.lost_packets()
    yield [machine for machine in fleet if after[machine.index] > before[machine.index]]
