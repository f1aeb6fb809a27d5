"""The real phones and relays of a run, and the wires between them."""

from __future__ import annotations

import base64
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .callers import hold
from .common import (
    FIRST_TO_NAME_WRITES,
    SITES,
    Entry,
    Stop,
    digest,
)
from .wires import Gate, Wire

if TYPE_CHECKING:
    from .world import World


MEASURE_EVERY_S = 0.1
LAYOUT = "layout.toml"


def peak_mib(pid: int) -> int:
    """Of a child that has not been waited for, or 0 if it has ended."""
    peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(peak[1]) >> 10 if peak else 0


class OldAnswer(dict[str, Any]):
    """An earlier release lacks some fields."""

    def __missing__(self, _: str) -> None:
        return None


class Node:
    process: Any
    hurt: bool
    backups: dict[str, Path]

    def __init__(self, w: World, name: str) -> None:
        self.w, self.name, self.lock, self.process = w, name, threading.RLock(), None
        self.paused = self.full = self.gone = False
        self.backups, self.skew_s, self.homes = {}, 0, 0
        self.home = self.new_home()
        self.sockets: list[socket.socket] = []
        self.port = self.reserve_port()
        self.callers: set[int] = set()  # The processes of the calls that are under way.

    def has_socket(self, inode: int) -> bool:
        process = self.process
        return hold([*self.callers, *([process.pid] if process else [])], inode)

    def reserve_port(self) -> int:
        """It is bound but not listening, so nobody takes it while the node is down."""
        self.sockets.append(bound := socket.socket())
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        bound.bind(("127.0.0.1", 0))
        return int(bound.getsockname()[1])

    def new_home(self) -> Path:
        self.homes += 1
        mount = self.w.folder / "homes" / f"{self.name}.{self.homes}"
        mount.mkdir(parents=True)
        if self.w.can_mount:
            self.w.mount(mount, 0, "size=600m")
        return mount / "h"

    def spawn(self, *words: str, **notes: Any) -> None:
        command, env = self.w.program(self)
        with open(self.w.folder / "logs" / f"{self.name}.log", "ab") as log:
            log.write(f"--- start at {self.w.now()} day {self.w.day}\n".encode())
            log.flush()
            self.process = subprocess.Popen(
                [*command, *words],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                env=env,
            )
        self.w.note("up", n=self.name, **notes)
        self.process.stdout.readline()

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        with self.lock:
            process, self.process = self.process, None
        if process is None:
            return
        if process.poll() is not None:
            self.w.note("died", n=self.name, rc=process.returncode)
        else:
            self.w.note("memory", n=self.name, mib=peak_mib(process.pid))
            process.send_signal(signal.SIGKILL if self.paused else how)
            try:
                process.wait(40)
            except subprocess.TimeoutExpired:
                self.w.note("stall", what=f"{self.name} ignored SIGTERM for 40 s")
                process.kill()
                process.wait()
        process.stdin.close()
        process.stdout.close()
        self.paused = False
        self.w.note("down", n=self.name)

    def pause(self, on: bool) -> None:
        with self.lock:
            if self.process and self.process.poll() is None and on != self.paused:
                self.process.send_signal(signal.SIGSTOP if on else signal.SIGCONT)
                self.paused = on
                self.w.note("fault", kind="pause" if on else "resume", n=self.name)

    def squeeze(self, spare: int | None) -> None:
        """Leaves `spare` bytes free on its disk, or with None gives the room back."""
        with self.lock:
            if self.gone or (spare is None and not self.full):
                return
            stat = os.statvfs(self.home.parent)
            size = (stat.f_blocks - stat.f_bfree) * stat.f_frsize + (spare or 0)
            self.w.note("fault", kind="room" if spare is None else "disk_full", n=self.name)
            self.full = spare is not None
            self.w.mount(
                self.home.parent, 32, "size=600m" if spare is None else f"size={max(size, 4096)}"
            )

    def back_up(self, kind: str) -> None:
        to = self.w.folder / "backups" / f"{self.name}.{kind}"
        shutil.rmtree(to, ignore_errors=True)
        to.mkdir()  # A node that has just been wiped has nothing to copy.
        for part in ("data", "vault") if kind == "home" else ("data",):
            if (self.home / part).exists():
                shutil.copytree(self.home / part, to / part)
        self.backups[kind] = to
        self.w.note("backup", kind=kind, n=self.name)

    def harm(self, kind: str, r: random.Random) -> None:
        self.squeeze(None)
        self.w.note("fault", kind=kind, n=self.name)
        files = sorted(
            f for f in (self.home / "data").rglob("*") if f.is_file() and f.stat().st_size
        )
        if kind == "flip" and files:
            for path in r.choice([files, [r.choice(files)]]):
                with open(path, "r+b") as file:
                    for _ in range(r.choice([1, 3, 20])):
                        at = file.seek(r.randrange(path.stat().st_size))
                        byte = file.read(1)[0] ^ 1 << r.randrange(8)
                        file.seek(at)
                        file.write(bytes([byte]))
        elif kind == "tear" and files:
            path = r.choice(files)
            if r.random() < 0.4:
                path.unlink()
            else:
                os.truncate(path, r.randrange(path.stat().st_size))
        elif kind in ("wipe", "old_data", "old_home"):
            for part in ("data", "vault") if kind == "old_home" else ("data",):
                shutil.rmtree(self.home / part, ignore_errors=True)
                if kind != "wipe" and (self.backups[kind[4:]] / part).exists():
                    shutil.copytree(self.backups[kind[4:]] / part, self.home / part)


class Relay(Node):
    def __init__(self, w: World, number: int) -> None:
        super().__init__(w, f"relay{number}")
        self.cell, self.site = divmod(number, SITES) if "cell" in w.has else (0, number)
        self.config = self.home / "relay.toml"
        self.home.mkdir()
        self.key, self.metrics_port = "", self.reserve_port()

    def settings(self) -> str:
        return (
            f'listen = "127.0.0.1:{self.port}"\ncache_bytes = 8388608\n'
            + "disk_threads_max = 8\n" * (not self.w.is_old)
            + f'metrics = "127.0.0.1:{self.metrics_port}"\n' * ("slow" in self.w.has)
            + self.w.relay_limits
            + f'[bucket]\nfolder = "{self.w.sites.bucket}"\n' * ("bucket" in self.w.has)
        )

    def metrics(self) -> dict[str, int]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.metrics_port}/metrics", timeout=30) as answer:
            found = re.findall(r"^kinfold_(\w+) (\d+)", answer.read().decode(), re.MULTILINE)
        return {name: int(value) for name, value in found}

    @staticmethod
    def set_up(w: World) -> list[Relay]:
        """Separate relays, or the twins of one or two cells."""
        count = 5 if "slow" in w.has else 3 if "three" in w.has else 2
        if "cell" in w.has:
            count = SITES * (1 + ("two_cells" in w.has))
        relays = [Relay(w, number) for number in range(count)]
        if "cell" in w.has:
            Relay.join(w, relays)
        for relay in relays:
            if "cell" not in w.has:
                relay.config.write_text(relay.settings())
            relay.key = subprocess.check_output(
                [w.binary, "relay", "--config", relay.config, "--contact"], text=True
            ).split("@")[0]
        return relays

    @staticmethod
    def join(w: World, relays: list[Relay]) -> None:
        """Gives each the folder that `service init` makes for it."""
        description = w.sites.description
        description.parent.mkdir(parents=True)
        text = f"sites = {[f'site{site}' for site in range(SITES)]}\n"
        for relay in relays:
            inner = outer = relay.reserve_port()
            if w.has & {"sites", "outages", "blackouts"}:
                outer = Gate(w.loop, inner, relay.site, w.sites.site_of, w.sites.parted).port
            text += (
                f'[[relays]]\nname = "{relay.name}"\nsite = "site{relay.site}"\n'
                f'cell = {relay.cell}\naddress = "127.0.0.1:{outer}"\n[relays.settings]\n'
                + relay.settings().replace("\n[", "\n[relays.settings.")
                + f'[relays.settings.cells]\nlisten = "127.0.0.1:{inner}"\n'
            )
        description.write_text(text)
        subprocess.check_output([w.binary, "-q", "service", "init", "--config", description])
        for relay in relays:
            shutil.copytree(description.parent / relay.name, relay.home, dirs_exist_ok=True)

    def start(self) -> None:
        with self.lock:
            if self.process and self.process.poll() is not None:
                self.stop()
            if not self.process:
                self.spawn("relay", "--config", str(self.config), "--until-stdin-ends")

    def back_up(self, kind: str) -> None:
        """A twin's copy has the layout of its time."""
        super().back_up(kind)
        if "cell" in self.w.has:
            shutil.copy(self.home / LAYOUT, self.backups[kind])

    def harm(self, kind: str, r: random.Random) -> None:
        super().harm(kind, r)
        if "cell" in self.w.has and kind == "old_data":
            shutil.copy(self.backups["data"] / LAYOUT, self.home)


class Phone(Node):
    owner: Any  # An `Owner`, or None for a phone that only guards.
    status: Any
    removed_s: float | None
    removed_round: int

    def __init__(self, w: World, name: str, owner: Owner | None = None) -> None:
        super().__init__(w, name)
        self.owner, self.metered, self.hurt, self.rotten, self.off = (
            owner,
            False,
            False,
            False,
            False,
        )
        self.away = False  # It is switched off, maybe through several calms.
        self.removed_s = None
        self.out = False  # It has been, or is being, removed as a device.
        self.stale = False  # Its vault was put back, and it has no new seat as a device.
        self.status, self.is_cut = None, False
        self.tokens: list[str] = []  # What `changes` has given it.
        self.wires: list[Wire] = [
            Wire(w.loop, relay.port, partial(self.wire_of, i)) for i, relay in enumerate(w.relays)
        ]
        self.pace = w.r.choice([1, 1, 1, 0.3, 0.08])
        self.init()
        self.key = self.call("status")["out"]["phone"]
        w.by_key[self.key] = self
        w.note("phone", n=name, key=self.key)
        w.phones.append(self)

    def wire_of(self, number: int, inode: int) -> Wire | None:
        phones = (self, *self.w.phones, *self.w.extras) if inode else ()
        return next((p.wires[number] for p in phones if p.has_socket(inode)), None)

    def contacts(self) -> list[str]:
        addresses: dict[str, list[str]] = {}
        for relay, wire in zip(self.w.relays, self.wires):
            addresses.setdefault(relay.key, []).append(f"127.0.0.1:{wire.port}")
        return [f"--relay={key}@{'+'.join(each)}" for key, each in addresses.items()]

    def init(self) -> None:
        if self.call(
            "init",
            self.name,
            *self.contacts(),
            *[f"--listen=127.0.0.1:{self.port}"] * ("listen" in self.w.has),
        )["rc"]:
            raise Stop("init failed")
        with open(self.home / "phone.toml", "a") as file:
            file.write(self.w.limits)

    def serve(self, metered: bool = False) -> None:
        with self.lock:
            if not self.process and not self.gone and not self.off:
                self.metered = metered
                self.spawn(
                    "--home",
                    str(self.home),
                    "serve",
                    "--until-stdin-ends",
                    *["--metered"] * metered,
                    metered=metered,
                )

    def call(
        self,
        *words: str,
        data: bytes = b"",
        kill_s: float | None = None,
        limit: str = "3s",
        locked: bool = True,
        is_measured: bool = False,
        **notes: Any,
    ) -> Entry:
        """Runs the program once, and records it. `rc` is None if this script killed it."""
        with self.lock if locked else threading.Lock():
            if self.gone or self.off:
                return {"rc": -1, "out": None, "err": "gone"}
            if locked:
                self.pause(False)
            if locked and self.process and self.process.poll() is not None:
                self.stop()
            command, env = self.w.program(self)
            entry = dict(
                n=self.name,
                I=self.owner and self.owner.name,
                a=[x if len(x) < 150 else x[:24] for x in words],
                t0=self.w.now(),
                served=bool(self.process),
                **notes,
            )
            # Not a pipe: its times do not pass with the days, so an old failed `get` would stop a `put`.
            with tempfile.TemporaryFile(dir=self.w.folder) as given:
                given.write(data)
                given.seek(0)
                child = subprocess.Popen(
                    [
                        *command,
                        "--home",
                        str(self.home),
                        "--json",
                        "-q",
                        "--timeout",
                        limit,
                        *words,
                    ],
                    stdin=given,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.PIPE,
                    env=env,
                )
            self.callers.add(child.pid)
            try:
                end_s = time.monotonic() + (kill_s or 75)
                if is_measured:
                    self.measure(child, end_s)
                out, err = child.communicate(timeout=max(end_s - time.monotonic(), 0.001))
                entry.update(rc=child.returncode, err=err.decode(errors="replace").strip()[-4000:])
                lines = out.splitlines()
                entry["out"] = (
                    json.loads(lines[-1], object_hook=OldAnswer if self.w.is_old else None)
                    if lines and (not child.returncode or words[0] in ("sync", "keys"))
                    else None
                )
            except subprocess.TimeoutExpired:
                child.kill()
                child.wait()
                for pipe in filter(None, (child.stdout, child.stderr)):
                    try:
                        pipe.close()
                    except OSError:
                        pass
                entry.update(rc=None, out=None, err="killed" if kill_s else "hung")
            self.callers.discard(child.pid)
            whole = entry["out"]
            if whole is not None:
                entry["out"] = self.summarize(words, whole)
            self.w.note("call", **entry)
            if words[0] == "status" and whole:
                self.status = entry["out"]
                self.w.learn(entry["out"])
            return dict(entry, whole=whole)

    def measure(self, child: subprocess.Popen[bytes], end_s: float) -> None:
        """Records its peak as last seen. `wait4` would count this program's in it."""
        peak = 0
        while child.poll() is None and time.monotonic() < end_s:
            peak = max(peak, peak_mib(child.pid))
            time.sleep(MEASURE_EVERY_S)
        if peak:
            self.w.note("memory", n=self.name, mib=peak)

    def summarize(self, words: tuple[str, ...], out: Entry) -> Any:
        def name(key: str) -> str:
            return self.w.by_key[key].name if key in self.w.by_key else key[:8]

        def version(v: Entry) -> list[Any]:
            return [
                v["fact"][:12],
                v["bytes"],
                v["state"][0],
                None if self.w.version < FIRST_TO_NAME_WRITES else name(v["device"]),
                int(bool(v["may_be_outdated"])),
            ]

        def journal(j: Entry | None) -> Entry | None:
            if j:
                members = [
                    [
                        name(m["phone"]),
                        m["role"],
                        m["trouble"],
                        m["needs_seat"],
                        m["receipted_facts"],
                        (m["kid"] or "")[:12],
                    ]
                    for m in j["members"]
                ]
                kept = "epoch phase role facts bytes pending_facts lost_facts orphaned_saves threshold large_values_wait deleting_s"
                return dict(
                    {k: j[k] for k in kept.split()},
                    I=self.w.by_journal.get(j["journal"]),
                    members=members,
                )
            return None

        if words[0] == "list":
            listed: dict[str, list[Any]] = {}
            for e in out["keys"]:
                listed.setdefault(e["key"], []).extend(map(version, e["versions"]))
            return listed
        if words[0] == "get":
            return {
                "version": version(out["version"]),
                "sum": digest(base64.b64decode(out["base64"])),
                "replaces": out.get("replaces"),
            }
        if words[0] == "status":
            return {
                "phone": out["phone"],
                "own": journal(out["own"]),
                "held": [journal(j) for j in out["held"]],
                "operations": out["operations"],
            }
        if words[0] == "chain":
            return [
                [
                    c["proposal"]["prior"][:12],
                    digest(json.dumps(c["proposal"], sort_keys=True).encode()),
                ]
                for c in out["commits"]
            ]
        if words[0] == "sync":
            return {
                "caught_up": out["caught_up"],
                "got": out["traffic"]["received_bytes"],
                "sent": out["traffic"]["sent_bytes"],
                "complete": out["complete_as_of"],
                "level": [
                    relay.name
                    for relay in self.w.relays
                    if any(contact.startswith(relay.key) for contact in out["level"] or ())
                ],
                "causes": [
                    [s["cause"], bool(s["peer"]), [self.w.by_journal.get(j) for j in s["journals"]]]
                    for s in out["shortfalls"] or ()
                ],
            }
        if words[0] == "apply":
            return {"state": out["state"], "facts": {s["key"]: s["fact"] for s in out["saves"]}}
        if words[0] == "rename":
            return {"state": out["state"], "facts": {words[2]: out["fact"]}}
        if words[0] == "changes":
            keys = out["keys"] and [[it["context"], it["key"]] for it in out["keys"]]
            return {"keys": keys, "token": out["token"]}
        if words[0] == "keys":
            kids = sorted(key["kid"][:12] for key in out["keys"])
            return {"kids": kids, "epoch": out["epoch"], "as_of": out.get("as_of")}
        if words[0] == "health":
            return {
                "recoverable": out["recoverable"],
                "threshold": out["threshold"],
                "guardians": [[name(g["phone"]), g["trouble"]] for g in out["guardians"]],
            }
        if words[0] == "export":
            folder = Path(words[1])
            sums = {
                str(f.relative_to(folder)): [f.stat().st_size, digest(f.read_bytes())]
                for f in folder.rglob("*")
                if f.is_file()
            }
            return {
                "files": {k: v for k, v in sums.items() if not k.startswith("kinfold-set-aside")},
                "aside": [[it["key"], *sums[it["path"]]] for it in out["set_aside"]],
            }
        return {
            k: v[:24] if isinstance(v, str) and len(v) > 150 and k != "why" else v
            for k, v in out.items()
            if k != "journals"
        }

    def own(self) -> Entry:
        return (self.status or {}).get("own") or {}

    def held(self, owner: Owner) -> Entry:
        return next((j for j in (self.status or {}).get("held", []) if j["I"] == owner.name), {})


class Owner:
    sizes: defaultdict[tuple[str, str], set[Any]]
    devices: list[Phone]
    guardians: list[Phone]
    friends: list[Phone]
    bad: dict[Phone, Any]
    sets: list[tuple[list[Phone], int]]
    deal: Any
    recovery: Any
    identity: Any

    def __init__(self, name: str) -> None:
        self.name, self.epoch, self.threshold, self.sizes = name, -1, 3, defaultdict(set)
        self.devices, self.guardians, self.friends = [], [], []
        self.bad = {}  # The seats that must be replaced, and why.
        self.sets = []  # Each set of guardians, with its threshold, that may have been in force since the last calm.
        self.deal, self.recovery, self.batches, self.deleting, self.identity = (
            None,
            None,
            0,
            False,
            None,
        )
