"""Plays a set of runs with new seeds, on cells and on separate relays, and judges each promise.

    python3 -m tools.record_check.suite PROGRAM journal/checks-of-0.10.0.md

It takes about 8 minutes on 24 cores, and exits with 0 only if every run held and every promise was tried.
The promises are a table's rows: number, promise, the rules that judge it, what counts as a try, and tests.
"""

from __future__ import annotations

import argparse
import json
import random
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

LOAD = "apply,changes,look_ups,serve,kill,large"
STORM = f"{LOAD},sites,pause,cut,two_left"
# Each run's seconds of storms, its features, and more arguments. The seed draws other features.
RUNS = [
    (0, f"{LOAD},cell,outages"),
    (0, f"{LOAD},cell,blackouts"),
    (0, f"{LOAD},two_cells,bucket,outages"),
    (0, f"{LOAD},two_cells,bucket,blackouts"),
    (0, f"{LOAD},outages", "--without", "three"),
    (0, f"{LOAD},three,outages"),
    (60, f"{LOAD},slow"),
    (180, f"{STORM},cell,bucket,data,home,lose,devices,recover,moves", "--without", "listen,quota"),
    (
        180,
        f"{STORM},two_cells,bucket,deals,recover,archive,purge",
        "--without",
        "listen,quota,ages",
    ),
    (180, f"{STORM},two_cells,ages,deletion,clocks,rot,disk", "--without", "listen"),
    (180, f"{STORM},cell,bucket,quota,narrow,orphans"),
    (180, f"{STORM},data,home,lose,devices,recover,moves", "--without", "listen,quota"),
    (180, f"{STORM},three,bucket,deals,recover,archive,purge", "--without", "listen,quota,ages"),
    (180, f"{STORM},ages,deletion,clocks,rot,disk", "--without", "listen"),
    (180, f"{STORM},quota,narrow,orphans"),
    (90, f"{STORM},listen"),
    (30, f"{STORM},cell,phases,consent,turns,drafts,kept_batch"),
    (30, f"{STORM},phases,consent,turns,drafts,kept_batch"),
    (30, f"{STORM},two_cells,bucket,regret"),
    (30, f"{STORM},regret"),
    (90, f"{STORM},cell,hot_keys,successor"),
    (90, f"{STORM},three,hot_keys,successor", "--without", "listen"),
    (
        40,
        f"{STORM},cell,devices,hot_keys,successor",
        "--without",
        "listen,archive,quota,ages",
        "--doctor",
    ),
]
# These say that something took too long, and not that an answer was wrong.
STALLS = ("stall", "hang", "sync with no relay never ends", "saves past the quota")


class Run(NamedTuple):
    is_on_cells: bool
    found: list[str]
    broken: list[str]
    counts: Counter[str]


class Promise(NamedTuple):
    number: str
    text: str
    rules: list[str]
    tries: str
    tests: str


def read_promises(path: Path) -> list[Promise]:
    rows = (line.strip("| ").split("|") for line in path.read_text().splitlines())
    return [
        Promise(
            row[0].strip(), row[1].strip(), re.findall('"(.+?)"', row[2]), row[3].strip(), row[4]
        )
        for row in rows
        if len(row) == len(Promise._fields) and row[0].strip().isdigit()
    ]


def play(program: str, seed: int, seconds: int, features: str, *more: str) -> Run:
    words = ["--seed", str(seed), "--seconds", str(seconds), "--with", features, *more]
    start_s = time.monotonic()
    with tempfile.NamedTemporaryFile() as summary:
        command = [sys.executable, "-B", "-m", __package__, "--kinfold", program]
        done = subprocess.run(
            [*command, "--summary", summary.name, *words],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            check=False,
        )
        said = json.loads(summary.read() or '{"found": [], "broken": ["it crashed"], "counts": {}}')
    outcome = "held" if done.returncode == 0 else f"FAILED\n{done.stdout}"
    print(f"{' '.join(words)} ({time.monotonic() - start_s:.0f} s): {outcome}", flush=True)
    tries = Counter({} if said["broken"] else said["counts"])
    return Run("cell" in features, said["found"], said["broken"], tries)


def rule_of(violation: str) -> str:
    return violation.split(":")[0]


def verdict(promise: Promise, runs: list[Run]) -> str:
    if not promise.rules:
        return "not checked" if "not checked" in promise.tests else "tests only"
    if found := [rule_of(it) for run in runs for it in run.found if rule_of(it) in promise.rules]:
        return "STALLED" if all(rule.startswith(STALLS) for rule in found) else "BROKEN"
    return "held" if any(run.counts[promise.tries] for run in runs) else "NOT TRIED"


def report(promises: list[Promise], runs: list[Run]) -> bool:
    verdicts: Counter[str] = Counter()
    print(f"\n{'':4}{'':12}{'on cells':>9}{'separate':>9}  (tries)")
    for promise in promises:
        verdicts[said := verdict(promise, runs)] += 1
        tries = (
            sum(run.counts[promise.tries] for run in runs if run.is_on_cells == on_cells) or "-"
            for on_cells in (True, False)
        )
        print(
            f"{promise.number:>3} {said:12}{''.join(f'{n:>9}' for n in tries)}  {promise.text[:90]}"
        )
    failed = sum(bool(run.found or run.broken) for run in runs)
    totals = {name: sum(run.counts[name] for run in runs) for name in ("calls", "faults")}
    print(f"\npromises: {dict(verdicts)}; {totals}; {failed} of {len(runs)} runs failed")
    return not failed and not verdicts["NOT TRIED"]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program")
    parser.add_argument("promises", type=Path)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30), help="the first")
    parser.add_argument("--jobs", type=int, default=len(RUNS) + 2, help="runs at once")
    parser.add_argument("--upgrade-from", help="add two runs that begin on this earlier release")
    args = parser.parse_args()
    plan = RUNS + [
        (30, features, "--upgrade-from", args.upgrade_from)
        for features in ((LOAD, f"{LOAD},three") if args.upgrade_from else ())
    ]
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = [pool.submit(play, args.program, args.seed + i, *run) for i, run in enumerate(plan)]
    return 0 if report(read_promises(args.promises), [run.result() for run in runs]) else 1


if __name__ == "__main__":
    sys.exit(main())
