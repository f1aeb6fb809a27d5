#!/usr/bin/env python3
"""Runs the cases on the real programs: those of fixed bugs, and those of the known issues.

A case exits with 0 if the right thing happens, with 1 if its bug shows, and with 2 if its set-up
failed. Each fixed bug's case must pass. An open bug's case must come to a verdict, which may be
either, since some show only in most runs. docs/known-issues.md must name exactly those cases.
"""

import argparse
import contextlib
import json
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

ROOT = Path(__file__).resolve().parent.parent
FIXED = sorted(ROOT.glob("tools/cases/*/*-*"))
OPEN = sorted(ROOT.glob("known-issues/cases/*/*-*"))
BASH_SETUPS = [*ROOT.glob("known-issues/faults/*.bash"), *ROOT.glob("tools/cases/**/*.bash")]
PYTHON_SETUPS = sorted(ROOT.glob("known-issues/faults/*.py"))
FAILED = "FAILED"
OPEN_VERDICTS: dict[int | None, str] = {0: "passed this time", 1: "failed as expected"}
# How long each case takes, so that the longest start first. A case that is not listed goes before those.
TIMES = ROOT / "tools/cases/seconds.json"
RELEASES = ["0.5.0", "0.6.0", "0.7.0", "0.8.0", "0.9.0", "cells"]


def variable(release: str) -> str:
    return f"KINFOLD_{release.replace('.', '').upper()}"


def earlier_releases(case: Path) -> tuple[list[str], list[str]]:
    """The release, if any, that a case gets as an argument, and all that it needs."""
    text = case.read_text()
    heading = " ".join(text.splitlines()[:4])
    argument = [it for it in re.findall(r"\d\.\d\.\d", heading) if it in RELEASES][:1]
    return argument, argument + [it for it in RELEASES if variable(it) in text]


def run(options: argparse.Namespace, case: Path) -> tuple[str, int]:
    """The verdict, and the seconds that it took."""
    start = time.monotonic()
    programs = {it: options.releases.resolve() / f"kinfold-{it}" for it in RELEASES}
    variables = {variable(it): str(path) for it, path in programs.items()}
    argument, needed = earlier_releases(case)
    if not all(programs[it].exists() for it in needed):
        verdict, output = "lacks its release", ""
    else:
        command = [case, options.kinfold.resolve(), *(programs[it] for it in argument)]
        code, output = execute(options, command, variables)
        verdict = judge(case, code, output)
    shown = output if options.verbose or verdict == FAILED else ""
    seconds = round(time.monotonic() - start)
    print(f"{shown}{verdict:20} {seconds:4} s  {case.stem}", flush=True)
    return verdict, seconds


def judge(case: Path, code: int | None, output: str) -> str:
    if code != 0 and os.geteuid() != 0 and needs_root(case):
        return "needs root"
    # Python also exits with 1 on an exception that nothing catches.
    if case in OPEN and code in OPEN_VERDICTS and "Traceback (most recent" not in output:
        return OPEN_VERDICTS[code]
    return "passed" if case in FIXED and code == 0 else FAILED


def needs_root(script: Path) -> bool:
    """Whether it, or a set-up that it names, makes a namespace."""
    text = script.read_text()
    sourced = [it for it in BASH_SETUPS if f"/{it.name}" in text and it != script]
    imports = re.findall(r"^(?:from|import) (\w+)", text, re.MULTILINE)
    imported = [it for it in PYTHON_SETUPS if it.stem in imports]
    return "unshare" in text or any(map(needs_root, sourced + imported))


def execute(
    options: argparse.Namespace, command: list[Path], variables: dict[str, str]
) -> tuple[int | None, str]:
    """The exit code, unless time ran out, and all that was printed."""
    path = os.pathsep.join([str(options.python.resolve()), str(ROOT / "known-issues/faults")])
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch,
        tempfile.TemporaryFile("w+", errors="replace") as log,
    ):
        # Some cases run a program as another user.
        os.chmod(scratch, 0o755)
        child = subprocess.Popen(
            command,
            env=os.environ | variables | {"PYTHONPATH": path, "TMPDIR": scratch},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
            process_group=0,
        )
        code = None
        with contextlib.suppress(subprocess.TimeoutExpired):
            code = child.wait(options.seconds)
        if code is None:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        log.seek(0)
        return code, log.read()


def described() -> set[str]:
    """The cases that the tables in docs/known-issues.md name in their last column."""
    page = (ROOT / "docs/known-issues.md").read_text()
    cells = re.findall(r"\|([^|\n]*)\|$", page, re.MULTILINE)
    return {name for cell in cells for name in re.findall(r"`([a-z0-9]+(?:-[a-z0-9]+)+)`", cell)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the cases to run [default: all]")
    parser.add_argument("--kinfold", type=Path, default=Path("target/debug/kinfold"))
    parser.add_argument("--python", type=Path, default=Path("target/bindings/python"))
    parser.add_argument("--releases", type=Path, default=Path("target/releases"))
    parser.add_argument("--jobs", type=int, default=max(2, (os.cpu_count() or 1) * 3 // 4))
    parser.add_argument("--seconds", type=int, default=1200, help="the most that one case may take")
    parser.add_argument("--verbose", action="store_true", help="show what the cases print")
    parser.add_argument(
        "--only", choices=["current", "upgrades"], help="those without, or with, an earlier release"
    )
    parser.add_argument("--save-times", action="store_true", help=f"update {TIMES.name}")
    options = parser.parse_args()

    if unknown := set(options.names) - {case.stem for case in FIXED + OPEN}:
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    if not options.names and (odd := {case.stem for case in OPEN} ^ described()):
        sys.exit(f"the cases and docs/known-issues.md differ in: {', '.join(sorted(odd))}")
    # A background job ignores SIGINT, and its cases would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    wanted = [case for case in FIXED + OPEN if not options.names or case.stem in options.names]
    if options.only:
        wants_upgrades = options.only == "upgrades"
        wanted = [case for case in wanted if bool(earlier_releases(case)[1]) == wants_upgrades]
    times: dict[str, int] = json.loads(TIMES.read_text())
    wanted.sort(key=lambda case: -times.get(case.stem, options.seconds))
    with ThreadPoolExecutor(options.jobs) as pool:
        results = dict(zip(wanted, pool.map(partial(run, options), wanted), strict=True))
    if options.save_times:
        times |= {case.stem: seconds for case, (_, seconds) in results.items()}
        kept = {case.stem: times[case.stem] for case in FIXED + OPEN if case.stem in times}
        TIMES.write_text(json.dumps(kept, indent=0, sort_keys=True) + "\n")
    for case, (verdict, _) in results.items():
        if verdict == FAILED:
            print(f"{FAILED}: {case.relative_to(ROOT)}")
    verdicts = Counter(verdict for verdict, _ in results.values())
    print(", ".join(f"{count} {verdict}" for verdict, count in verdicts.most_common()))
    return int(FAILED in verdicts)


if __name__ == "__main__":
    sys.exit(main())
