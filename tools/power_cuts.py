#!/usr/bin/env python3
"""Runs `kinfold fleet machine` on this machine and cuts the power of its disks, as root on Linux.

Each process keeps its data on an ext4 image of its own. A cut kills the process and shuts that file
system down without writing anything out, so that whatever was not synced is gone. Then the image is
mounted again and the process restarts. Cuts last through the scenario's first phase.
"""

import argparse
import fcntl
import os
import random
import struct
import subprocess
import sys
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

RELAYS, HOSTS = 3, 8
EXT4_IOC_SHUTDOWN = 0x8004587D
NO_LOG_FLUSH = 2
PATIENCE_S = 900


class Machine:
    """One process and its disk."""

    def __init__(self, folder: Path, index: int, command: list[str]) -> None:
        self.image, self.disk = folder / f"{index}.img", folder / f"disk-{index}"
        self.log = folder / f"{index}.log"
        self.command = [*command, "--index", str(index), "--data", str(self.disk / "data")]
        self.command += ["--out", str(folder / "out" / str(index))]
        self.disk.mkdir()
        subprocess.run(["mkfs.ext4", "-q", self.image, "2G"], check=True, capture_output=True)
        self.start()

    def start(self) -> None:
        # The file system's own timer must not save what the program did not sync.
        subprocess.run(["mount", "-o", "loop,commit=600", self.image, self.disk], check=True)
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command, stderr=log)

    def cut(self) -> None:
        self.process.kill()
        descriptor = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        self.process.wait()
        subprocess.run(["umount", self.disk], check=True)

    def remove(self) -> None:
        if self.disk.is_mount():
            self.cut()
        self.image.unlink()


def cut_at_random(machines: list[Machine], seconds: float, draws: random.Random) -> int:
    """Cuts one machine, several or all of them every few seconds, and counts the cuts."""
    end, cuts = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        time.sleep(draws.uniform(2, 8))
        victims = draws.sample(machines, draws.choice([1, 1, 3, len(machines)]))
        for machine in victims:
            machine.process.kill()
        for machine in victims:
            machine.cut()
        for machine in victims:
            machine.start()
        cuts += len(victims)
    return cuts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder for the images and records")
    parser.add_argument("--binary", default="kinfold")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=7500, help="the first of 33")
    options = parser.parse_args()
    folder: Path = options.folder
    folder.mkdir(parents=True)
    indexes = range(RELAYS + HOSTS)
    addresses = folder / "addresses"
    addresses.write_text("".join(f"127.0.0.1:{options.port + 3 * index}\n" for index in indexes))
    command = [options.binary, "fleet", "machine", str(options.scenario)]
    command += ["--addresses", str(addresses), "--relays", str(RELAYS)]
    scenario = tomllib.loads(options.scenario.read_text())

    with ExitStack() as cleanup:
        machines = []
        for index in indexes:
            machines.append(Machine(folder, index, command))
            cleanup.callback(machines[-1].remove)
        while "phase 1" not in machines[-1].log.read_text():
            if any(machine.process.poll() is not None for machine in machines):
                sys.exit(f"a process ended during set-up: see the logs in {folder}")
            time.sleep(0.2)
        cuts = cut_at_random(machines, scenario["phase"][0]["seconds"], random.Random(options.seed))
        failed = [machine.process.wait(PATIENCE_S) for machine in machines]

    report = subprocess.run(
        [options.binary, "fleet", "report", folder / "out", "--html", folder / "report.html"],
        check=False,
    )
    print(f"power_cuts={cuts}")
    return int(any(failed) or report.returncode != 0)


if __name__ == "__main__":
    sys.exit(main())
