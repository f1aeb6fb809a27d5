"""Relays and phones as child processes, and the wires between them."""

import base64
import hashlib
import json
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from .record import Entry, Record

PATIENCE_S = 120
CLIENT_TIMEOUT = "8s"


class Stalled(Exception):
    """Something that should finish did not."""


def until(what: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        if time.monotonic() > deadline:
            raise Stalled(what)
        time.sleep(0.2)


class Wire:
    """One phone's path to one relay. A cut one swallows bytes, and drops its sockets when mended."""

    def __init__(self, port: int) -> None:
        self._target = ("127.0.0.1", port)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._spoiled: set[socket.socket] = set()
        self.port: int = self._listener.getsockname()[1]
        self.is_cut = False
        threading.Thread(target=self._accept, daemon=True).start()

    def mend(self) -> None:
        self.is_cut = False
        for end in list(self._spoiled):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        while True:
            near, _ = self._listener.accept()
            threading.Thread(target=self._carry, args=(near,), daemon=True).start()

    def _carry(self, near: socket.socket) -> None:
        with near, suppress(OSError), socket.create_connection(self._target) as far:
            back = threading.Thread(target=self._pump, args=(far, near), daemon=True)
            back.start()
            self._pump(near, far)
            back.join()
        self._spoiled.discard(near)

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                if self.is_cut:
                    self._spoiled.add(source)
                elif source in self._spoiled:
                    break
                else:
                    sink.sendall(data)
        self._spoiled.discard(source)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Node:
    """A process with a folder. It is signalled only through its own child handle."""

    def __init__(self, world: "World", name: str, command: list[str]) -> None:
        self.world, self.name, self.home = world, name, world.folder / name
        self.is_gone = False
        self.vault_restored_s = -1.0
        self.faulting = threading.RLock()
        self._command = [world.binary, *command]
        self._process: subprocess.Popen[bytes] | None = None
        self._users = 0
        self._is_shut = False
        self._door = threading.Condition()

    def start(self) -> None:
        if self._process is None and not self.is_gone:
            with (self.world.folder / f"{self.name}.log").open("ab") as log:
                self._process = subprocess.Popen(
                    self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def send(self, number: signal.Signals) -> None:
        if process := self._process:
            process.send_signal(number)

    def kill(self) -> None:
        process, self._process = self._process, None
        if process is None:
            return
        if process.poll() is not None:
            self.world.record.add("died", node=self.name, code=process.returncode)
            return
        if peak := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
            self.world.record.add("memory", node=self.name, peak_bytes=int(peak[1]) * 1024)
        process.kill()
        process.wait()

    @contextmanager
    def stopped(self) -> Iterator[None]:
        """Kills it and keeps clients out, since they would open the folder themselves."""
        with self.faulting:
            with self._door:
                self._is_shut = True
                self.kill()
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

    def destroy(self) -> None:
        with self.stopped():
            self.is_gone = True
            shutil.rmtree(self.home, ignore_errors=True)
            self.world.record.add("fault", kind="destroy", node=self.name)


class Relay(Node):
    def __init__(self, world: "World", name: str) -> None:
        config = world.folder / name / "relay.toml"
        super().__init__(world, name, ["relay", "--config", str(config)])
        # Holding the port, unlistened, keeps others from taking it while the relay is down.
        self._reserved = socket.socket()
        self._reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reserved.bind(("127.0.0.1", 0))
        self.port: int = self._reserved.getsockname()[1]
        self.home.mkdir()
        config.write_text(f'listen = "127.0.0.1:{self.port}"\n')
        self.key = subprocess.check_output([*self._command, "--contact"], text=True).split("@")[0]
        self.start()


class Phone(Node):
    def __init__(self, world: "World", name: str, owner: str | None) -> None:
        super().__init__(world, name, ["--home", str(world.folder / name), "serve"])
        self.owner = owner
        self.wires = [Wire(relay.port) for relay in world.relays]
        contacts = [f"{r.key}@127.0.0.1:{w.port}" for r, w in zip(world.relays, self.wires)]
        self.insist("init", name, *(f"--relay={contact}" for contact in contacts))

    def cut(self) -> None:
        for wire in self.wires:
            wire.is_cut = True

    def mend(self) -> None:
        for wire in self.wires:
            wire.mend()

    def call(self, *words: str, value: bytes = b"") -> Any:
        """Runs the client once, and records it. Gives its answer, or None if it failed."""
        command = [self.world.binary, "--home", str(self.home), "--json", "--quiet"]
        command += ["--timeout", CLIENT_TIMEOUT, *words]
        with self.in_use():
            if self.is_gone:
                return None
            entry: Entry = {"start": self.world.record.now(), "out": None}
            try:
                ran = subprocess.run(
                    command, input=value, capture_output=True, timeout=PATIENCE_S, check=False
                )
                entry |= {"code": ran.returncode, "error": ran.stderr.decode()[-400:]}
                if ran.returncode == 0:
                    entry["out"] = out = json.loads(ran.stdout.splitlines()[-1])
                    if "base64" in out:
                        out["digest"] = _digest(base64.b64decode(out.pop("base64")))
            except subprocess.TimeoutExpired:
                entry |= {"code": None, "error": "the client hung"}
            if value:
                entry |= {"digest": _digest(value), "bytes": len(value)}
            self.world.record.add("call", node=self.name, owner=self.owner, words=words, **entry)
        return entry["out"]

    def insist(self, *words: str) -> Any:
        answers: list[Any] = []

        def is_answered() -> bool:
            answers[:] = [self.call(*words)]
            return answers[0] is not None

        until(f"{self.name} answers `{' '.join(words)[:40]}`", is_answered)
        return answers[0]


class World:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.record = Record(folder / "record.jsonl")
        self.relays: list[Relay] = []
        self.phones: list[Phone] = []

    def add_phone(self, name: str, owner: str | None = None) -> Phone:
        phone = Phone(self, name, owner)
        self.phones.append(phone)
        with phone.faulting:
            phone.start()
        return phone

    def close(self) -> None:
        for node in (*self.phones, *self.relays):
            node.is_gone = True
            node.kill()


def _digest(value: bytes) -> str:
    return hashlib.sha256(value).hexdigest()[:24]
