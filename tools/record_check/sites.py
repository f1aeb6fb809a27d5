"""What befalls whole sites, and what an operator does meanwhile. A separate relay is a site of its own."""

from __future__ import annotations

import json
import signal
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING

from .common import PARTITIONS, Entry, until

if TYPE_CHECKING:
    from .nodes import Relay
    from .world import World

# Which way between the struck site and the others is closed. `cut_pair` parts it from one of them.
CUTS = ("cut", "cut_out", "cut_in", "cut_pair")
STRIKES = ("kill", "term", "freeze", "wipe", "old_data", *CUTS)
COMMAND_S = 60
# Of the partitions at each end, in a move.
STAYING_MAX = 128


class Sites:
    def __init__(self, w: World) -> None:
        self.w, self.description = w, w.folder / "scratch" / "service" / "service.toml"
        self.bucket = w.folder / "scratch" / "bucket"
        self.bucket.mkdir()
        self.parted: set[tuple[int, int]] = set()
        self.operator = ThreadPoolExecutor(1)
        self.open_move: tuple[list[str], Future[Entry | None]] | None = None

    def all(self) -> list[int]:
        return sorted({relay.site for relay in self.w.relays})

    def relays(self, site: int) -> list[Relay]:
        return [relay for relay in self.w.relays if relay.site == site]

    def site_of(self, inode: int) -> int | None:
        return next((relay.site for relay in self.w.relays if relay.has_socket(inode)), None)

    def copy(self, site: int) -> None:
        """A snapshot of its disks, as a crash would leave them."""
        for relay in self.relays(site):
            was_paused = relay.paused
            relay.pause(True)
            relay.back_up("data")
            relay.pause(was_paused)

    def strike(self, site: int, how: str) -> None:
        """It lasts until `heal`. Phones still reach a cell's site that is cut off from the others."""
        w = self.w
        w.note("site", site=site, how=how)
        for relay in self.relays(site):
            w.note("fault", kind=f"site_{how}", n=relay.name)
            if how == "freeze":
                relay.pause(True)
            elif how not in CUTS:
                relay.stop(signal.SIGTERM if how == "term" else signal.SIGKILL)
                if how == "wipe" or (how == "old_data" and relay.backups):
                    relay.harm(how, w.r)
        if how in CUTS:
            others = [other for other in self.all() if other != site]
            for other in w.r.sample(others, 1) if how == "cut_pair" else others:
                if how != "cut_in":
                    self.part(site, other)
                if how != "cut_out":
                    self.part(other, site)
            self.set_wires(site, {"cut_out": "deaf", "cut_in": "mute"}.get(how, "hole"))

    def part(self, sender: int, receiver: int) -> None:
        self.w.note("parted", sender=sender, receiver=receiver)
        self.parted.add((sender, receiver))

    def heal(self, site: int) -> None:
        self.w.note("site", site=site, how="heal")
        self.parted -= {way for way in self.parted if site in way}
        self.set_wires(site, "open")
        for relay in self.relays(site):
            relay.pause(False)
            relay.start()

    def set_wires(self, site: int, mode: str) -> None:
        """Separate relays talk only to phones, so that is where they are cut."""
        for p in self.w.phones + self.w.extras if "cell" not in self.w.has else ():
            if not p.is_cut:
                p.wires[site].set(mode)

    def fault(self) -> None:
        """One draw of a storm. Any number of sites may fail at once."""
        r = self.w.r
        site, how = r.choice(self.all()), r.choice([*STRIKES, "copy", "move"])
        if how == "copy":
            self.copy(site)
        elif how == "move":
            self.begin_move()
        else:
            self.strike(site, how)
            self.w.later(r.choice([0, 0.5, 1.5, 3]), partial(self.heal, site))

    def spoil_objects(self) -> None:
        """The bucket loses some, or gives other bytes for them."""
        with suppress(FileNotFoundError):  # A relay may delete one first.
            found = sorted(self.bucket.glob("*/objects/*/*/*"))
            for path in self.w.r.sample(found, min(len(found), self.w.r.choice([1, 5, 50]))):
                self.w.note("fault", kind="object", n="relays")
                if self.w.r.random() < 0.5:
                    path.unlink()
                else:
                    with path.open("r+b") as file:
                        file.seek(self.w.r.randrange(path.stat().st_size + 1))
                        file.write(b"rot")

    def shake(self) -> None:
        """One site fails for a moment, and all are then well for a while."""
        r = self.w.r
        self.strike(site := r.choice(self.all()), r.choice(["kill", "kill", "freeze", "wipe"]))
        time.sleep(r.uniform(0.1, 1.5))
        self.heal(site)
        time.sleep(r.uniform(1, 4))

    def command(self, *words: str, limit_s: float = COMMAND_S) -> Entry | None:
        """Runs `kinfold service`, and kills it after the limit."""
        program, env = self.w.program(self.w.relays[0])
        program += ["--json", "-q", "service", *words, "--config", str(self.description)]
        t0, rc, out, err = self.w.now(), None, None, "killed"
        try:
            done = subprocess.run(
                program, capture_output=True, text=True, env=env, timeout=limit_s, check=False
            )
            rc, err = done.returncode, done.stderr[-1000:]
            out = None if rc else json.loads(done.stdout.splitlines()[-1])
        except subprocess.TimeoutExpired:
            pass
        kept = out and {name: it for name, it in out.items() if name != "relays"}
        self.w.note("service", a=words, t0=t0, rc=rc, out=kept, err=err)
        return out

    def begin_move(self) -> None:
        """Of most partitions. The command is at times killed, and is run again until it has ended."""
        if "two_cells" not in self.w.has:
            return
        r = self.w.r
        if self.open_move and not self.open_move[1].done():
            return
        if self.open_move and not self.open_move[1].result():
            words = self.open_move[0]
        else:
            first, last = r.randrange(STAYING_MAX), PARTITIONS - 1 - r.randrange(STAYING_MAX)
            to = "1" if not self.open_move or self.open_move[0][-1] == "0" else "0"
            words = ["move", f"{first}-{last}", "--to", to]
        limit_s = r.choice([r.uniform(0.1, 2), COMMAND_S, COMMAND_S])
        self.open_move = words, self.operator.submit(self.command, *words, limit_s=limit_s)

    def settle(self) -> None:
        """With every site up, the open move ends, and each cell becomes whole with no operator."""
        if "cell" not in self.w.has:
            return
        if self.open_move and not self.open_move[1].result():
            words = self.open_move[0]

            def has_moved() -> bool:
                self.open_move = words, self.operator.submit(self.command, *words)
                return bool(self.open_move[1].result())

            until(self.w, f"`service {' '.join(words)}` ends", has_moved)

        def is_whole() -> bool:
            status = self.command("status")
            return bool(status and set(status["cells"].values()) == {"whole"})

        until(self.w, "each cell is whole", is_whole)
        self.w.note("whole")
