#!/usr/bin/env python3
"""Cut the power to a phone's files and a relay's depot after each write and sync, and check them.

A kill leaves the page cache, so it cannot show a missing sync. This traces a real writer with
strace, through several kills, and builds folders from what had been synced and a random part
of the rest: any sectors, truncations and changes of name. Exits 1 if one has lost a round.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SECTOR_BYTES = 512
CALLS = "openat,write,pwrite64,ftruncate,fsync,fdatasync,renameat,renameat2,unlink"
CALL = re.compile(r"\d+ +(\w+)\((.*)\) += \d")
# strace prints both paths and data as \xNN.
TEXT = re.compile(r'[<"]((?:\\x..)*)[>"]')


@dataclass
class File:
    synced: bytearray = field(default_factory=bytearray)
    # An offset with the bytes written there, or with None for a truncation.
    unsynced: list[tuple[int, bytes | None]] = field(default_factory=list)

    def write(self, offset: int, data: bytes) -> None:
        while data:
            count = SECTOR_BYTES - offset % SECTOR_BYTES
            self.unsynced.append((offset, data[:count]))
            offset, data = offset + count, data[count:]

    def left(self, dice: random.Random, chance: float) -> bytearray:
        content = self.synced.copy()
        for offset, data in (change for change in self.unsynced if dice.random() < chance):
            content.extend(bytes(max(0, offset - len(content))))
            content[offset : None if data is None else offset + len(data)] = data or b""
        return content


@dataclass
class Folder:
    path: Path
    synced: dict[str, File | None] = field(default_factory=dict)
    unsynced: list[dict[str, File | None]] = field(default_factory=list)
    # The last round that the writer has committed or read, and so may have told others of.
    reported: int = 0

    def names(self, dice: random.Random, chance: float) -> dict[str, File]:
        names = self.synced.copy()
        for change in (change for change in self.unsynced if dice.random() < chance):
            names.update(change)
        return {name: file for name, file in names.items() if file}

    def apply(self, call: str, arguments: str, dice: random.Random) -> bool:
        """Follows one system call, and returns whether it could change what a power loss leaves."""
        texts = [bytes.fromhex(text.replace("\\x", "")) for text in TEXT.findall(arguments)]
        if call == "write" and (said := re.search(rb"(round|found) (\d+)", texts[1])):
            self.reported = max(self.reported, int(said[2]))
            return True
        path, names = Path(texts[call == "openat"].decode()), self.names(dice, 1)
        if call.startswith("rename"):
            path /= texts[1].decode()
        number = arguments.rpartition(" ")[2]
        if path == self.path and call == "fsync":
            self.synced, self.unsynced = dict(names), []
        elif path.parent != self.path:
            return False
        elif call == "openat":
            if path.name in names:
                return False
            self.unsynced.append({path.name: File()})
        elif call.startswith("rename"):
            self.unsynced.append({path.name: None, texts[3].decode(): names[path.name]})
        elif call == "unlink":
            self.unsynced.append({path.name: None})
        elif call == "pwrite64":
            names[path.name].write(int(number), texts[1])
        elif call == "ftruncate":
            names[path.name].unsynced.append((int(number), None))
        elif call in ("fsync", "fdatasync"):
            file = names[path.name]
            file.synced, file.unsynced = file.left(dice, 1), []
        else:
            sys.exit(f"{call} on {path.name} is not modelled")
        return True

    def lose_power(self, to: Path, dice: random.Random) -> None:
        to.mkdir(parents=True)
        for name, file in self.names(dice, dice.choice([0, 0.5, 1])).items():
            (to / name).write_bytes(file.left(dice, dice.choice([0, 0.5, 0.99, 1])))


def build() -> str:
    command = ["cargo", "test", "--workspace", "--test", "disk", "--no-run"]
    lines = subprocess.check_output([*command, "--message-format", "json"], cwd=ROOT).splitlines()
    return str([program for line in lines if (program := json.loads(line).get("executable"))][-1])


def run(command: list[str], test: str, home: Path) -> subprocess.CompletedProcess[str]:
    arguments = ["--exact", test, "--ignored", "--nocapture"]
    settings = {"KINFOLD_TEST_WRITER_HOME": str(home), "KINFOLD_TEST_WRITER_MIXED": "1"}
    return subprocess.run(
        command + arguments, env=os.environ | settings, capture_output=True, text=True, check=False
    )


def calls(program: str, module: str, home: Path, dice: random.Random) -> Iterator[tuple[str, str]]:
    """The system calls of writers that are each killed just before some sync."""
    trace = home / "trace"
    for _ in range(6):
        kill = f"inject={dice.choice(['fsync', 'fdatasync'])}:signal=KILL:when={dice.randint(1, 9)}"
        strace = ["strace", "-fyxx", "-s", "99999999", "-o", str(trace), "-e", CALLS, "-e", kill]
        run([*strace, program], f"{module}::writer", home)
        found = (CALL.match(line) for line in trace.read_text().splitlines())
        yield from ((call[1], call[2]) for call in found if call)


def check(program: str, module: str, seed: int, scratch: Path) -> tuple[int, int]:
    """Returns how many folders it checked, and the last round."""
    dice, folder, left = random.Random(seed), Folder(scratch / "data"), scratch / "left"
    # By where each is left. A phone's store is whole only with its vault's log.
    is_phone = module == "crash"
    folders = {"data": folder, "vault": Folder(scratch / "vault")} if is_phone else {"": folder}
    left.mkdir()
    count = 0
    for call, arguments in calls(program, module, scratch, dice):
        if any(each.apply(call, arguments, dice) for each in folders.values()):
            count += 1
            for name, each in folders.items():
                each.lose_power(left / f"{count}-{folder.reported}" / name, dice)
    checked = run([program], f"{module}::survivors", left)
    if checked.returncode or checked.stdout.count("checking ") != count:
        last = checked.stdout.rpartition("checking ")[2].partition("\n")[0]
        sys.exit(f"{module}, seed {seed}, {Path(last).name}: {checked.stderr.strip()}")
    return count, folder.reported


def check_in_scratch(program: str, module: str, seed: int) -> tuple[int, int]:
    with tempfile.TemporaryDirectory() as scratch:
        return check(program, module, seed, Path(scratch).resolve())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seeds", type=int, default=100, help="how many series of writers to trace"
    )
    parser.add_argument("--first-seed", type=int, default=0)
    options, program = parser.parse_args(), build()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    modules = {"phone": "crash", "depot": "depot_crash", "prepared depot": "depot_crash::prepared"}
    for name, module in modules.items():
        with ProcessPoolExecutor(max_workers=8) as pool:
            results = list(pool.map(partial(check_in_scratch, program, module), seeds))
        folders, rounds = map(sum, zip(*results, strict=True))
        print(f"{name}: {folders} power losses in {rounds} rounds, and each left a whole one")
        if rounds == 0:
            sys.exit(1)


if __name__ == "__main__":
    main()
