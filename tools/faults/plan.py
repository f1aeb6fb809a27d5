"""Which fault hits which machines, and when. It all follows from a seed."""

import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum

RELAYS, HOSTS = range(3), range(3, 12)
MACHINES = range(HOSTS.stop)
# An identity has its guardians on five hosts, and the promise allows for the loss of two.
HOSTS_DESTROYED = 2
# The last faults come this long before the load ends, so that no phone can mend what they took.
FINALE_S = 0.5


class Kind(Enum):
    POWER_LOSS = "power loss"
    PAUSE = "pause"
    PARTITION = "partition"
    ONE_WAY = "one-way partition"
    DESTRUCTION = "destruction"


@dataclass(frozen=True)
class Fault:
    """Times are seconds into the load. In a one-way partition the victims are still heard."""

    kind: Kind
    victims: tuple[int, ...]
    start_s: float
    end_s: float


def draw(seed: int, seconds: float) -> list[Fault]:
    """Faults of machines follow each other, and partitions come and go meanwhile."""
    dice, last_s = random.Random(seed), seconds - FINALE_S
    of_machines = [
        (Kind.POWER_LOSS, HOSTS, 1),
        (Kind.POWER_LOSS, HOSTS, 3),
        (Kind.POWER_LOSS, RELAYS, 1),
        (Kind.POWER_LOSS, RELAYS, len(RELAYS)),
        (Kind.POWER_LOSS, MACHINES, len(MACHINES)),
        (Kind.PAUSE, HOSTS, 2),
        (Kind.PAUSE, RELAYS, 2),
        (Kind.DESTRUCTION, RELAYS, 1),
    ]
    of_network = [
        (Kind.PARTITION, MACHINES, len(MACHINES) // 2),
        (Kind.PARTITION, RELAYS, 1),
        (Kind.ONE_WAY, HOSTS, 3),
        (Kind.ONE_WAY, RELAYS, 1),
    ]
    faults = list(series(dice, of_machines, (1, 4), last_s - 6))
    late = [fault for fault in faults if fault.start_s > seconds / 2]
    for host, fault in zip(dice.sample(HOSTS, HOSTS_DESTROYED), dice.sample(late, HOSTS_DESTROYED)):
        faults.append(Fault(Kind.DESTRUCTION, (host,), fault.end_s + 0.5, seconds))
    faults += series(dice, of_network, (3, 12), last_s - 6)
    faults.append(Fault(Kind.POWER_LOSS, tuple(HOSTS), last_s, seconds))
    faults.append(Fault(Kind.DESTRUCTION, tuple(RELAYS), last_s, seconds))
    return sorted(faults, key=lambda fault: fault.start_s)


def series(
    dice: random.Random,
    deck: list[tuple[Kind, range, int]],
    lengths_s: tuple[float, float],
    until_s: float,
) -> Iterator[Fault]:
    """Deals the whole deck again and again. A card is a kind, and how many victims of which."""
    cards = (card for _ in itertools.count() for card in dice.sample(deck, len(deck)))
    end_s = 5.0
    for kind, among, count in cards:
        start_s = end_s + dice.uniform(*lengths_s)
        end_s = start_s + dice.uniform(*lengths_s)
        if end_s > until_s:
            return
        yield Fault(kind, tuple(sorted(dice.sample(among, count))), start_s, end_s)
