"""Runs real relays and phones under load and faults, and checks what clients saw.

    python3 -m tools.promise_check --seed 1 --seconds 60

A seed fixes the draws, not the timing. The folder of a failed run is kept.
"""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from . import record
from .check import Checker
from .doctor import missed_lies
from .nodes import SLOW_RELAY_LIMITS, World, waits
from .story import Story


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/kinfold"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60, help="how long the faults last")
    parser.add_argument("--identities", type=int, default=3)
    parser.add_argument("--relays", type=int, default=2, help="3 or more also fall silent")
    parser.add_argument("--large-mib", type=int, default=8, help="the size of the first value")
    parser.add_argument("--narrow", action="store_true", help="tiny limits and more clients")
    parser.add_argument("--rot", action="store_true", help="damage files about ten times as often")
    parser.add_argument("--upgrade-from", type=Path, help="begin on this older program")
    parser.add_argument("--slow", action="store_true", help="slow relays and a returning crowd")
    parser.add_argument("--record", type=Path, help="only check this record of an earlier run")
    arguments = parser.parse_args()
    if arguments.record:
        return report(arguments.record)
    if min(arguments.relays, arguments.identities) < 1:
        parser.error("a run needs a relay and an identity")
    if arguments.slow and arguments.relays < 4:
        parser.error("--slow needs --relays 4 or more")
    first = arguments.upgrade_from or arguments.binary
    for binary in (arguments.binary, first):
        if not binary.is_file():
            parser.error(f"{binary} is missing: run `cargo build --release`")

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix=f"promises-{arguments.seed}-"))
    print(f"running in {folder}", flush=True)
    world = World(str(first.resolve()), folder, arguments.narrow)
    try:
        world.add_relays(arguments.relays, SLOW_RELAY_LIMITS if arguments.slow else "")
        story = Story(world, arguments.seed, arguments.identities)
        story.begin(max(1, arguments.large_mib << 20))
        if arguments.upgrade_from:
            story.upgrade(str(arguments.binary.resolve()), arguments.seconds / 3)
        story.play(arguments.seconds, arguments.rot, arguments.slow)
    finally:
        world.close()
    for took_s, what in sorted(waits, reverse=True)[:3]:
        print(f"waited {took_s:.0f} s until {what}")
    code = report(folder / "record.jsonl")
    if code == 0:
        shutil.rmtree(folder)
    return code


def report(path: Path) -> int:
    entries = record.read(path)
    checker = Checker(entries)
    violations = checker.violations() or list(missed_lies(entries))
    for violation in violations[:40]:
        print(violation)
    print(f"violations={len(violations)}", *(f"{k}={v}" for k, v in checker.figures().items()))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
