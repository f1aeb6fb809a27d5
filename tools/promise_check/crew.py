"""Threads whose failures go into the record."""

import random
import threading
import traceback
from collections.abc import Callable

from .nodes import Stalled, World

Step = Callable[[random.Random], object]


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
