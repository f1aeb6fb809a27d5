"""Times `backup` and `restore` through Python and the program, and shows their peak memory.

Run it with `bindings/run python backup_timing`. Each figure is a whole process, with real fsyncs.
A child's peak includes its parent's memory, so this file loads no library.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CASES = [(0, 0), (500, 100_000), (50_000, 1000), (1, 50_000_000), (1, 120_000_000)]
"""How many values a draft has, and the size of each."""
RUNS = 3
PROFILE = os.environ.get("PROFILE", "release").replace("dev", "debug")
PROGRAM = str(Path(__file__).parents[2] / PROFILE / "kinfold")
WORKER = str(Path(__file__).with_name("backup_worker.py"))


def measure(*command: object) -> tuple[float, float]:
    """The seconds that a process takes, and the most megabytes that it holds."""
    start = time.perf_counter()
    child = subprocess.Popen([str(it) for it in command], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, command
    return time.perf_counter() - start, usage.ru_maxrss / 1000


def time_case(folder: Path, count: int, size: int) -> None:
    ways = {"Python": [sys.executable, WORKER], "program": [PROGRAM, "--quiet", "--home"]}
    old, file = folder / "old", folder / "backup"
    measure(*ways["program"], old, "init", "Ada")
    measure(*ways["Python"], old, "fill", count, size)
    first = subprocess.check_output([*ways["program"], old, "--json", "backup", file])
    key = json.loads(first)["key"]
    figures: dict[str, list[tuple[float, float]]] = {}
    for _ in range(RUNS):
        for name, way in ways.items():
            with tempfile.TemporaryDirectory() as new:
                measure(*ways["program"], new, "init", "Ada")
                for verb, home in (("backup", old), ("restore", new)):
                    figure = measure(*way, home, verb, file, key)
                    figures.setdefault(f"{verb}, {name}", []).append(figure)
    for name, runs in sorted(figures.items()):
        times = [seconds for seconds, _ in runs]
        print(
            f"{count} x {size} B, {name}: median {statistics.median(times):.2f} s, "
            f"worst {max(times):.2f} s, {max(memory for _, memory in runs):.0f} MB"
        )


if __name__ == "__main__":
    for case in CASES:
        with tempfile.TemporaryDirectory() as temporary:
            time_case(Path(temporary), *case)
