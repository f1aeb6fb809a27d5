"""Relays and phones as child processes."""

import base64
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from . import callers
from .record import Entry, Record
from .wire import Wire

PATIENCE_S = 120
CLIENT_TIMEOUT = "8s"
MEASURE_EVERY_S = 0.1
LOG_FILTER = "info,kinfold::net=debug"
NARROW_LIMITS = "[limits]\ntransfers_max = 2\nwindow_bytes = 131072\ncached_journals_max = 2\n"
# A crowd that fits one machine is too small to shut a gate of the usual size.
SLOW_RELAY_LIMITS = "[limits]\ntransfers_max = 2\n"


class Stalled(Exception):
    """Something that should finish did not."""


# How long each wait took, and what it was for. The longest show the margin of a run that passed.
waits: list[tuple[float, str]] = []


def until(what: str, is_done: Callable[[], object]) -> None:
    start = time.monotonic()
    while not is_done():
        if time.monotonic() > start + PATIENCE_S:
            raise Stalled(what)
        time.sleep(0.2)
    waits.append((time.monotonic() - start, what))


def after_sleep(slept_s: int) -> list[str]:
    """What goes before a command, so that it finds the machine to have been up for longer."""
    unshare = ["unshare", "--map-current-user", "--time", "--boottime", str(slept_s)]
    return unshare if slept_s else []


class Node:
    """A process with a folder. It is signalled only through its own child handle."""

    def __init__(self, world: "World", name: str, command: list[str]) -> None:
        self.world, self.name, self.home = world, name, world.folder / name
        self.log = world.folder / f"{name}.log"
        self.is_gone = False
        self.vault_restored_s = -1.0
        self.slept_s = 0
        self.faulting = threading.RLock()
        self.pids: set[int] = set()
        self._command = command
        self._process: subprocess.Popen[bytes] | None = None
        self._users = 0
        self._is_shut = False
        self._door = threading.Condition()

    @property
    def program(self) -> list[str]:
        return [*after_sleep(self.slept_s), self.world.binary]

    def start(self) -> None:
        if self._process is None and not self.is_gone:
            with self.log.open("ab") as log:
                command = [*self.program, *self._command]
                env = os.environ | {"KINFOLD_LOG": LOG_FILTER}
                self._process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env
                )
                self.pids.add(self._process.pid)

    def send(self, number: signal.Signals) -> None:
        if process := self._process:
            process.send_signal(number)

    def kill(self) -> None:
        process, self._process = self._process, None
        if process is None:
            return
        self.pids.discard(process.pid)
        if process.poll() is not None:
            self.world.record.add("died", node=self.name, code=process.returncode)
            return
        if peak := _peak_bytes(process.pid):
            self.world.record.add("memory", node=self.name, peak_bytes=peak)
        self.world.record.add("killed", node=self.name)
        process.kill()
        process.wait()

    def shut(self) -> None:
        """Kills it and keeps clients out, since they would open the folder themselves."""
        with self._door:
            self._is_shut = True
            self.kill()

    @contextmanager
    def stopped(self) -> Iterator[None]:
        with self.faulting:
            self.shut()
            with self._door:
                self._door.wait_for(lambda: self._users == 0)
            try:
                yield
            finally:
                self.start()
                with self._door:
                    self._is_shut = False
                    self._door.notify_all()

    @contextmanager
    def in_use(self) -> Iterator[None]:
        with self._door:
            self._door.wait_for(lambda: not self._is_shut)
            self._users += 1
        try:
            yield
        finally:
            with self._door:
                self._users -= 1
                self._door.notify_all()

    def put_back(self, copy: Path, parts: tuple[str, ...]) -> None:
        for part in parts:
            shutil.rmtree(self.home / part, ignore_errors=True)
            if (copy / part).exists():
                shutil.copytree(copy / part, self.home / part)

    def destroy(self) -> None:
        with self.stopped():
            self.is_gone = True
            shutil.rmtree(self.home, ignore_errors=True)
            self.world.record.add("fault", kind="destroy", node=self.name)


class Relay(Node):
    def __init__(self, world: "World", name: str, limits: str) -> None:
        self._config = world.folder / name / "relay.toml"
        super().__init__(world, name, ["relay", "--config", str(self._config)])
        # Holding the ports, unlistened, keeps others from taking them while the relay is down.
        self._reserved = [socket.socket(), socket.socket()]
        for reserved in self._reserved:
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
        self.port, self._metrics_port = (int(one.getsockname()[1]) for one in self._reserved)
        self.home.mkdir()
        ports = f'listen = "127.0.0.1:{self.port}"\nmetrics = "127.0.0.1:{self._metrics_port}"\n'
        self._config.write_text(ports + (world.limits or limits))
        contact = subprocess.check_output(
            [self.world.binary, *self._command, "--contact"], text=True
        )
        self.key = contact.split("@")[0]
        self.wires: list[Wire] = []

    def lay_wire(self, phone: Node) -> Wire:
        """A path to it for one phone, and no other."""
        wire = Wire(self.port, phone.name, phone.pids, self.wires, self.world.record)
        self.wires.append(wire)
        return wire

    def read_metrics(self) -> dict[str, int]:
        """Records and gives them, if it is up."""
        connection = http.client.HTTPConnection("127.0.0.1", self._metrics_port, timeout=1)
        with closing(connection), suppress(OSError, http.client.HTTPException):
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
            metrics = dict(re.findall(r"^kinfold_(\w+) (\d+)", text, re.MULTILINE))
            count = int(metrics.get("busy_sent_total", 0))
            self.world.record.add("busy", node=self.name, count=count, metrics=metrics)
            return {name: int(value) for name, value in metrics.items()}
        return {}


class Phone(Node):
    def __init__(self, world: "World", name: str, owner: str | None, is_new: bool = True) -> None:
        super().__init__(world, name, ["--home", str(world.folder / name), "serve"])
        self.owner = owner
        self.last_error = ""
        self._cut_s = 0.0
        self._wires = {relay.key: relay.lay_wire(self) for relay in world.relays if is_new}
        if is_new:
            relays = (f"--relay={key}@127.0.0.1:{wire.port}" for key, wire in self._wires.items())
            self.insist("init", name, *relays)
            with (self.home / "phone.toml").open("a") as settings:
                settings.write(world.limits)

    def stand_in(self, name: str) -> "Phone":
        """A client for another home, which is not made yet and is never served."""
        other = Phone(self.world, name, self.owner, is_new=False)
        other.pids, other.slept_s = self.pids, self.slept_s
        return other

    def journal(self) -> Entry:
        """The status of the one journal that it has, if any."""
        status = self.insist("status")
        return dict(status["own"] or next(iter(status["held"]), {}))

    def interrupt(self, after_s: float, *words: str) -> None:
        """Runs the client, and kills it if it has not ended by then."""
        command = [*self.program, "--home", str(self.home), *words]
        with suppress(subprocess.TimeoutExpired):
            self._run(command, b"", after_s)

    def cut(self) -> None:
        for wire in self._wires.values():
            wire.cut()
        self._cut_s = self.world.record.now()

    def mend(self) -> None:
        self.world.record.add("cut_off", node=self.name, start=self._cut_s)
        for wire in self._wires.values():
            wire.mend()

    @contextmanager
    def asleep(self) -> Iterator[None]:
        """Nothing serves it. Each client opens it, and it is online only while one waits."""
        with self.faulting:
            was_served = self._process is not None
            self.kill()
            try:
                yield
            finally:
                if was_served:
                    self.start()

    def call(
        self,
        *words: str,
        value: bytes = b"",
        context: str | None = None,
        event: str | None = None,
        timeout: str = CLIENT_TIMEOUT,
        summarize: Callable[[Any], Any] = lambda out: out,
        is_measured: bool = False,
    ) -> Any:
        """Runs the client once, and records it. Gives its answer, or None if it failed."""
        options = ["--home", str(self.home), "--json", "--quiet", "--timeout", timeout]
        options += [*words, "--context", context] if context else words
        with self.in_use():
            if self.is_gone:
                return None
            entry: Entry = {"start": self.world.record.now(), "out": None}
            command = [*self.program, *options]
            try:
                ran = self._run_measured(command) if is_measured else self._run(command, value)
                entry |= {"code": ran.returncode, "error": ran.stderr.decode()[-400:]}
                if ran.returncode == 0:
                    entry["out"] = out = summarize(json.loads(ran.stdout.splitlines()[-1]))
                    if "base64" in out:
                        out["digest"] = _digest(base64.b64decode(out.pop("base64")))
            except subprocess.TimeoutExpired:
                entry |= {"code": None, "error": "the client hung"}
            if value:
                entry |= {"digest": _digest(value), "bytes": len(value)}
            self.last_error = entry["error"]
            event = event or context or "call"
            self.world.record.add(event, node=self.name, owner=self.owner, words=words, **entry)
        return entry["out"]

    def insist(self, *words: str, event: str | None = None) -> Any:
        answers: list[Any] = []

        def is_answered() -> bool:
            answers[:] = [self.call(*words, event=event)]
            return answers[0] is not None

        until(f"{self.name} answers `{' '.join(words)[:40]}`", is_answered)
        return answers[0]

    @contextmanager
    def _client(self, command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe) as process:
            self.pids.add(process.pid)
            try:
                yield process
            finally:
                process.kill()
                self.pids.discard(process.pid)

    def _run(
        self, command: list[str], value: bytes, timeout_s: float = PATIENCE_S
    ) -> subprocess.CompletedProcess[bytes]:
        with self._client(command) as process:
            out, error = process.communicate(value, timeout_s)
            return subprocess.CompletedProcess(command, process.returncode, out, error)

    def _run_measured(self, command: list[str]) -> subprocess.CompletedProcess[bytes]:
        """Records the client's peak as last seen. `wait4` would count this program's in it."""
        deadline, peak = time.monotonic() + PATIENCE_S, 0
        with self._client(command) as process:
            try:
                while time.monotonic() < deadline:
                    with suppress(subprocess.TimeoutExpired):
                        out, error = process.communicate(timeout=MEASURE_EVERY_S)
                        return subprocess.CompletedProcess(command, process.returncode, out, error)
                    peak = max(peak, _peak_bytes(process.pid))
                raise subprocess.TimeoutExpired(command, PATIENCE_S)
            finally:
                if peak:
                    self.world.record.add("memory", node=self.name, peak_bytes=peak)


class World:
    def __init__(self, binary: str, folder: Path, is_narrow: bool) -> None:
        if not callers.can_be_found():
            raise SystemExit("cuts would leak: the kernel does not answer `sock_diag` for TCP")
        self.folder = folder
        self.limits = NARROW_LIMITS if is_narrow else ""
        self._adding = threading.Lock()
        self.record = Record(folder / "record.jsonl")
        self.relays: list[Relay] = []
        self.phones: list[Phone] = []
        self.install(binary)

    def install(self, binary: str) -> None:
        """Whatever starts from now on runs this program."""
        self.binary = binary
        said = subprocess.check_output([binary, "--version"], text=True)
        self.version = [int(number) for number in re.findall(r"\d+", said)[:3]]
        self.record.add("program", version=self.version)

    def add_relays(self, count: int, limits: str = "") -> None:
        self.relays.extend(Relay(self, f"relay-{index}", limits) for index in range(count))
        for relay in self.relays:
            relay.start()

    def add_phone(self, name: str, owner: str | None = None) -> Phone:
        with self._adding:
            phone = Phone(self, name, owner)
            self.phones.append(phone)
            with phone.faulting:
                phone.start()
        return phone

    def upgrade(self, binary: str) -> None:
        """Kills every node at once, and starts them all on another program."""
        with self._adding, ExitStack() as stack:
            nodes = (*self.phones, *self.relays)
            for node in nodes:
                stack.enter_context(node.faulting)
            for node in nodes:
                node.shut()
            for node in nodes:
                stack.enter_context(node.stopped())
            self.install(binary)
            self.record.add("upgraded")

    def close(self) -> None:
        for node in (*self.phones, *self.relays):
            node.is_gone = True
            node.kill()


def _peak_bytes(pid: int) -> int:
    """Of a child that has not been waited for, or 0 if it has ended."""
    peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(peak[1]) * 1024 if peak else 0


def _digest(value: bytes) -> str:
    return hashlib.sha256(value).hexdigest()[:24]
