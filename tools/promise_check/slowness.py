"""Makes the relays slow but never unreachable, and notes what their logs and metrics said."""

import random
import re
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from .crew import Crew
from .nodes import Relay, World, until
from .overload import GATHER_STEP_MS

KINDS = ("slow_trunks", "slow_relays", "slow_both")
# Each way. A dial has 5 s and a silent peer 10 s, so neither runs out.
DELAY_S = (0.25, 1.0)
STOPPED_S = (0.4, 1.0)
RUNNING_S = (0.05, 0.2)
UNITS_MS = {"s": 1e3, "ms": 1.0, "µs": 1e-3, "ns": 1e-6}
TOLD = "told to wait"
ECHO = re.compile(r"echo queued=([\d.]+)(\w+) gather=([\d.]+)(\w+)")


@contextmanager
def slowed(world: World, kind: str, draw: random.Random) -> Iterator[None]:
    world.record.add("fault", kind=kind, node="relays")
    trunks = [wire for relay in world.relays for wire in relay.wires]
    crew = Crew(world, str(draw.random()))
    if kind != "slow_relays":
        for wire in trunks:
            wire.delay_s = draw.uniform(*DELAY_S)
    if kind != "slow_trunks":
        for relay in world.relays:
            crew.add(partial(_stutter, relay), 0)
    try:
        yield
    finally:
        crew.stop()
        for wire in trunks:
            wire.delay_s = 0


@contextmanager
def watching_gates(world: World, phase: str) -> Iterator[None]:
    start = world.record.now()
    offsets = {relay: relay.log.stat().st_size for relay in world.relays}
    crew = Crew(world, phase)
    crew.add(lambda draw: draw.choice(world.relays).read_metrics(), 0.1)
    yield
    crew.stop()
    logs = {one: one.log.read_bytes()[at:].decode(errors="replace") for one, at in offsets.items()}
    for relay, log in logs.items():
        for line in log.splitlines():
            if TOLD in line:
                world.record.add("kept_waiting", relay=relay.name, line=line)
    echoes = [echo for log in logs.values() for echo in ECHO.findall(log)]
    world.record.add(
        "gates",
        phase=phase,
        start=start,
        queued_ms=[round(float(echo[0]) * UNITS_MS[echo[1]]) for echo in echoes],
        gather_ms=[int(float(echo[2]) * UNITS_MS[echo[3]]) for echo in echoes],
    )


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
        is_behind = now.get("waiting_phones", 0) or now.get("gather_ms", 0) >= GATHER_STEP_MS
        return bool(now) and not is_behind

    until(f"{relay.name} stores new facts after the storm", has_stored)
    until(f"{relay.name} keeps nobody waiting and stops gathering", is_prompt)


def _stutter(relay: Relay, draw: random.Random) -> None:
    time.sleep(draw.uniform(*RUNNING_S))
    if relay.faulting.acquire(blocking=False):
        relay.send(signal.SIGSTOP)
        time.sleep(draw.uniform(*STOPPED_S))
        relay.send(signal.SIGCONT)
        relay.faulting.release()
