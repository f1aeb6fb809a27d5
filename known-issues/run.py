#!/usr/bin/env python3
"""Runs the cases of the open bugs on the real programs. Each is expected to fail.

A case exits with 0 if the right thing happens, with 1 if its bug shows, and with 2 if this
machine cannot set it up. Some bugs show only in most runs, so no verdict fails this script. It
fails if docs/known-issues.md does not name exactly the cases that there are.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

HERE = Path(__file__).resolve().parent
VERDICTS = {0: "passed this time", 1: "failed as expected"}


def run(options: argparse.Namespace, case: Path) -> str:
    if case.parent.name == "upgrades" and not options.old:
        print(f"{'needs --old':27}  {case.stem}", flush=True)
        return "not run"
    start = time.monotonic()
    path = os.pathsep.join([str(options.python.resolve()), str(HERE / "faults")])
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        child = subprocess.Popen(
            [case, options.kinfold.resolve(), *([options.old.resolve()] if options.old else [])],
            env=os.environ | {"PYTHONPATH": path, "TMPDIR": scratch},
            stdin=subprocess.DEVNULL,
            stdout=None if options.verbose else subprocess.DEVNULL,
            stderr=subprocess.STDOUT,
            process_group=0,
        )
        try:
            verdict = VERDICTS.get(child.wait(options.seconds), "could not be set up")
        except subprocess.TimeoutExpired:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
            verdict = "ran out of time"
    print(f"{verdict:20} {time.monotonic() - start:4.0f} s  {case.stem}", flush=True)
    return verdict


def described() -> set[str]:
    """The cases that the tables in docs/known-issues.md name in their last column."""
    page = (HERE.parent / "docs/known-issues.md").read_text()
    cells = re.findall(r"\|([^|\n]*)\|$", page, re.MULTILINE)
    return {name for cell in cells for name in re.findall(r"`([a-z0-9]+(?:-[a-z0-9]+)+)`", cell)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the cases to run [default: all]")
    parser.add_argument("--kinfold", type=Path, default=Path("target/debug/kinfold"))
    parser.add_argument("--python", type=Path, default=Path("target/bindings/python"))
    parser.add_argument("--old", type=Path, help="the earlier program that an upgrade starts from")
    parser.add_argument("--seconds", type=int, default=180, help="the most that one case may take")
    parser.add_argument("--verbose", action="store_true", help="show what the cases print")
    options = parser.parse_args()

    cases = sorted(HERE.glob("cases/*/*"))
    if odd := {case.stem for case in cases} ^ described():
        sys.exit(f"the cases and docs/known-issues.md differ in: {', '.join(sorted(odd))}")
    if unknown := set(options.names) - {case.stem for case in cases}:
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    wanted = [case for case in cases if not options.names or case.stem in options.names]
    with ThreadPoolExecutor(max(2, (os.cpu_count() or 1) // 2)) as pool:
        verdicts = Counter(pool.map(partial(run, options), wanted))
    print(", ".join(f"{count} {verdict}" for verdict, count in verdicts.most_common()))
    return 0


if __name__ == "__main__":
    sys.exit(main())
