"""Runs real Kinfold relays and phones under load and faults, records every call, and checks the record.

    python3 -m tools.record_check --kinfold PATH --seed N --seconds S
    python3 -m tools.record_check --check FOLDER/record.jsonl [--doctor]

It exits with 0 if all held, 1 on violations, and 2 if its set-up failed or a lie was missed.
--doctor plants lies in the record.

A seed fixes the draws and the profile, not the timing. `--with a,b` and `--without a,b` override the profile.
`--with cell` makes the relays the three twins of a cell, and `two_cells` of two. With `sites`, whole sites are killed, frozen,
cut off one way or both, emptied and put back, while partitions move. `bucket` adds one, which then loses objects.
suite.py plays a set of runs, and judges each promise.
Scripted scenes are played only when asked for: `--upgrade-from OLD`, and `--with` `phases` (copies of each phase come back),
`consent` (yeses across a rival commit), `turns` (one wake each), `regret` (a cancelled deletion), `slow` (slow relays and a crowd),
`outages` and `blackouts` (one site or several fail, in the worst orders), `drafts` (a draft's backup), `kept_batch` (of orphans),
`hot_keys` (three devices edit and rename three keys on metered links) or `successor` (they go on in a successor).
`--with untimed` leaves out the one rule that a slow machine can break: that a calm's wake of a phone that listens ends within 8 s.
Days need `unshare --time` (and `cc` for the wall clock); full disks need `unshare -m`. Without them those
faults are left out, and the summary says so. The folder of a failed run keeps its record and logs.

A run has three identities of 2 to 4 devices that also guard each other. Storms of load and faults (see FEATURES)
alternate with calms, in which everything must come right. At the end each identity is recovered with empty relays and
only a quorum of guardians, after one guardian too few has been tried. No more guardians fail than the threshold allows.

It checks that all that anyone saw acknowledged is on each device in a calm, on each new device and after each recovery; that
replicas agree, and never go back; that each prior state has one commit; that troubles are told, and have a cause; the claims of
`sync`, `wait`, `health`, `changes`, `keys`, `full` and `conflict`; that batches are whole; a ceiling on memory; and that nothing stalls, crashes or panics.

A "stall with no relay" fails the run, which then lets a week pass and goes on. If that week does not end it,
there is also a "stall that outlasts a week".

It does not check power loss, scale, liars, privacy, objections or the bindings. A run with `--allow` is not a pass.
"""

from __future__ import annotations

import argparse
import ctypes
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from pathlib import Path

from .checker import Checker
from .common import (
    FEATURES,
    HOT_SCENES,
    SCENES,
    Stop,
)
from .doctor import doctor
from .story import play
from .world import World


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--kinfold")
    parser.add_argument("--upgrade-from", help="begin on the program of this earlier release")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument(
        "--with",
        dest="add",
        default="",
        help=" ".join([*FEATURES, *SCENES, *HOT_SCENES, "untimed"]),
    )
    parser.add_argument("--without", default="")
    parser.add_argument("--check")
    parser.add_argument("--doctor", nargs="*", metavar="RULE")
    parser.add_argument("--summary", type=Path, help="write the outcome to this file, as JSON")
    parser.add_argument("--keep", action="store_true", help="keep the record of a run that passes")
    parser.add_argument(
        "--hold",
        type=float,
        default=0,
        help="after a stall, wait this long with everything running",
    )
    parser.add_argument(
        "--allow",
        default="",
        help="comma-separated starts of rules that are reported but do not fail the run",
    )
    args = parser.parse_args()
    folder = None
    if args.check:
        events = [json.loads(line) for line in Path(args.check).read_text().splitlines()]
    else:
        if not args.kinfold:
            parser.error("--kinfold is needed")
        if (
            "RECORD_CHECK_MOUNTS" not in os.environ
        ):  # Each node gets a small disk, in a mount namespace of this run's own.
            unshare = ["unshare", "-m" if os.geteuid() == 0 else "-rm"]
            if (
                shutil.which("unshare")
                and not subprocess.run(
                    [*unshare, "true"], capture_output=True, check=False
                ).returncode
            ):
                os.execvpe(
                    "unshare",
                    [*unshare, sys.executable, *sys.orig_argv[1:]],
                    dict(os.environ, RECORD_CHECK_MOUNTS="1"),
                )
        folder = Path(tempfile.mkdtemp(prefix=f"record-{args.seed}-"))
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        world = World(args, folder, "RECORD_CHECK_MOUNTS" in os.environ)
        try:
            if args.upgrade_from and "days" in world.missing:
                raise OSError("the compaction's wait needs `unshare --time` and `cc`")
            play(world, args.seconds)
        except Stop:
            world.file.flush()
            if args.hold:
                print(
                    f"seed {args.seed} holds in {folder}, pid {os.getpid()}, day {world.day}",
                    flush=True,
                )
                time.sleep(args.hold)
        except Exception:  # noqa: BLE001
            world.note("harness", what=traceback.format_exc())
        finally:
            for node in world.phones + world.extras + world.relays:
                node.stop()
            for log in (folder / "logs").iterdir():
                for line in log.read_text(errors="replace").splitlines():
                    if "panicked" in line:
                        world.note("panic", what=f"{log.name}: {line}")
            world.file.close()
            for mount in (folder / "homes").glob("*") if world.can_mount else ():
                ctypes.CDLL(None).umount2(bytes(mount), 2)
            for part in ("homes", "backups", "scratch"):
                shutil.rmtree(folder / part, ignore_errors=True)
        events = world.events
    checker = Checker(events)
    found, profile = checker.run(), events[0]
    allowed = [
        text for text in found if args.allow and text.startswith(tuple(args.allow.split(",")))
    ]
    found = [text for text in found if text not in allowed]
    broken = [e["what"] for e in checker.of["harness"]] + ["nothing was restored"] * (
        not found and not checker.counts["restored"]
    )
    print(
        f"seed {profile['seed']} {'FAILED' if found else 'BROKEN' if broken else 'held'} [{' '.join(profile['has'])}] {dict(checker.counts)}"
        + f" unavailable: {profile['missing']}" * bool(profile["missing"])
    )
    shown: Counter[str] = Counter()
    for text in (
        found
        + [f"(allowed) {text}" for text in allowed[:1]]
        + [f"harness: {what}" for what in broken]
    ):
        shown[rule := text.split(":")[0]] += 1
        if shown[rule] <= 3:
            print("   ", text[:1500])
    if args.doctor is not None:
        broken += [f"a lie was missed: {rule}" for rule in doctor(events, args.doctor)]
    if args.summary:
        counts = checker.counts + Counter(profile["has"])
        counts.update(c["a"][0] for c in checker.of["call"] if c["rc"] == 0)
        args.summary.write_text(json.dumps({"found": found, "broken": broken, "counts": counts}))
    if folder and (found or broken or args.keep):
        print("    kept", folder, dict(shown))
    elif folder:
        shutil.rmtree(folder)
    return 1 if found else 2 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
