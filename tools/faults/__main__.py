"""Runs 3 relays and 9 hosts on this machine under faults, and wants every acknowledged fact back.

    python3 -m tools.faults scenarios/machines/faults.toml DIR

It needs root on Linux. Faults last through the scenario's first phase, which must be a load. Its
last phase must audit the recovery of every identity. A seed fixes the faults, not the timing.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from . import notes, plan, verdict
from .injector import Ended, check_running, inject
from .machine import Machine
from .network import Network, address

PORT = 7500
# For set-up, and for the phases after the load.
PATIENCE_S = 900
# With less, a plan has no room for every kind of fault.
LOAD_S_MIN = 120
PROGRAMS = ("ip", "bridge", "unshare", "nsenter", "setpriv", "mount", "mkfs.ext4")
ISOLATED = "KINFOLD_FAULTS_PID"


def main() -> int:
    parser = argparse.ArgumentParser(
        "python3 -m tools.faults",
        description=__doc__,
        formatter_class=argparse.RawTextHelpFormatter,
    )
    parser.add_argument("scenario", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder for the logs and records")
    parser.add_argument("--binary", default="target/release/kinfold")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep-data", action="store_true", help="copy the disks into the folder")
    parser.add_argument("--cell", action="store_true", help="twins, and SeaweedFS as their bucket")
    options = parser.parse_args()
    folder: Path = options.folder
    if os.geteuid() != 0:
        parser.error("mounting the disks needs root")
    if missing := [name for name in (options.binary, *PROGRAMS) if not shutil.which(name)]:
        parser.error(f"cannot find {', '.join(missing)}")
    try:
        load = (tomllib.loads(options.scenario.read_text()).get("phase") or [{}])[0]
        if load.get("kind") != "load" or load.get("seconds", 0) < LOAD_S_MIN:
            parser.error(f"the first phase must be a load of at least {LOAD_S_MIN} s")
        isolate()
        folder.mkdir(parents=True)
    except (OSError, tomllib.TOMLDecodeError) as error:
        parser.error(str(error))

    # A service's bucket comes first in the list, and suffers no fault.
    listed = [len(plan.MACHINES)] * options.cell + list(plan.MACHINES)
    addresses = folder / "addresses"
    addresses.write_text("".join(f"{address(index)}:{PORT}\n" for index in listed))
    command = [options.binary, "fleet", "machine", str(options.scenario), "--listen", "0.0.0.0"]
    command += ["--addresses", str(addresses), "--relays", str(len(plan.RELAYS))]
    if options.cell:
        (folder / "fleet.key").write_text(os.urandom(32).hex())
        command += ["--cells", "1", "--key-file", str(folder / "fleet.key")]
    network = Network(len(listed))
    fleet = [
        Machine(folder, index, [*command, "--index", str(listed.index(index))], network)
        for index in sorted(listed)
    ]
    notes.keep_safe(fleet)
    try:
        for machine in fleet:
            machine.start()
        zero_s = wait_for_load(fleet)
        hits = inject(plan.draw(options.seed, load["seconds"]), fleet, network, zero_s)
        failures = wait_for_end(fleet)
    except (Ended, subprocess.TimeoutExpired) as error:
        sys.exit(f"FAILED: {error}")
    except KeyboardInterrupt:
        return 130
    finally:
        for machine in fleet:
            if machine.powered:
                machine.kill()
            if options.keep_data:
                machine.copy_data(folder / "data")
    failures += verdict.failures(options.binary, folder, hits, zero_s + load["seconds"])
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "passed")
    return int(bool(failures))


def isolate() -> None:
    """Starts again in namespaces of its own. The kernel removes all that is in them at its end."""
    if os.environ.get(ISOLATED) != str(os.getpid()):
        os.environ[ISOLATED] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.orig_argv[1:]])
    subprocess.run(["mount", "--no-mtab", "-t", "tmpfs", "none", "/run"], check=True)


def wait_for_load(fleet: list[Machine]) -> int:
    """Returns the load's start, in seconds since 1970."""
    deadline = time.monotonic() + PATIENCE_S
    while not (
        found := re.search(r"phase 1 .* starts at (\d+)\n", fleet[plan.HOSTS[-1]].log.read_text())
    ):
        check_running(fleet)
        if time.monotonic() > deadline:
            raise subprocess.TimeoutExpired("set-up", PATIENCE_S)
        time.sleep(0.2)
    return int(found[1])


def wait_for_end(fleet: list[Machine]) -> list[str]:
    failed = (it for it in fleet if it.powered and it.process.wait(PATIENCE_S) != 0)
    return [f"a process ended with {it.process.returncode}: see {it.log}" for it in failed]


if __name__ == "__main__":
    sys.exit(main())
