"""Makes the relays slow but never unreachable."""

import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from .crew import Crew
from .nodes import Relay, World, until

KINDS = ("slow_wires", "slow_relays", "slow_both")
# Each way. A dial has 5 s and a silent peer 10 s, so neither runs out.
DELAY_S = (0.25, 1.0)
STOPPED_S = (0.4, 1.0)
RUNNING_S = (0.05, 0.2)


@contextmanager
def slowed(world: World, kind: str, draw: random.Random) -> Iterator[None]:
    world.record.add("fault", kind=kind, node="relays")
    wires = [wire for relay in world.relays for wire in relay.wires]
    crew = Crew(world, str(draw.random()))
    if kind != "slow_relays":
        for wire in wires:
            wire.delay_s = draw.uniform(*DELAY_S)
    if kind != "slow_wires":
        for relay in world.relays:
            crew.add(partial(_stutter, relay), 0)
    try:
        yield
    finally:
        crew.stop()
        for wire in wires:
            wire.delay_s = 0


def serves_again(relay: Relay, save: Callable[[], None]) -> None:
    """Phones go round a relay that is stuck, so it must itself take new facts, and then be prompt.

    It has to be a mailbox of one who saves. With five relays and the crowd, that is all but sure.
    """
    before: dict[str, int] = {}

    def has_stored() -> bool:
        if not before:
            before.update(relay.read_metrics())
            return False
        save()
        return relay.read_metrics().get("facts_stored_total", 0) > before["facts_stored_total"]

    def is_prompt() -> bool:
        now = relay.read_metrics()
        return bool(now) and not now["backlog_bytes"]

    until(f"{relay.name} stores new facts after the storm", has_stored)
    until(f"{relay.name} has no backlog", is_prompt)


def _stutter(relay: Relay, draw: random.Random) -> None:
    time.sleep(draw.uniform(*RUNNING_S))
    if relay.faulting.acquire(blocking=False):
        relay.send(signal.SIGSTOP)
        time.sleep(draw.uniform(*STOPPED_S))
        relay.send(signal.SIGCONT)
        relay.faulting.release()
