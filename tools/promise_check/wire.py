"""One phone's path to one relay: a proxy that can swallow bytes or delay them.

A token names its sender's addresses, and a phone turns to those when its own are silent. So a call
goes over the wire of the phone that made it, whichever wire's port it came to.
"""

import select
import socket
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress

from . import callers
from .record import Record

# A process can call before the thread that started it has noted its id.
FIND_CALLER_S = 2


class Wire:
    """A cut one swallows bytes, and drops its sockets when mended. A slow one loses nothing."""

    def __init__(
        self, port: int, phone: str, pids: set[int], wires: list["Wire"], record: Record
    ) -> None:
        """`pids` are the phone's processes, and `wires` all that lead to this relay."""
        self._phone, self._pids, self._wires, self._record = phone, pids, wires, record
        self._target = ("127.0.0.1", port)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._spoiled: set[socket.socket] = set()
        self.port: int = self._listener.getsockname()[1]
        self._cuts: list[None] = []
        self.delay_s = 0.0
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self) -> None:
        """It stays cut until each cut has been mended."""
        self._cuts.append(None)

    def mend(self) -> None:
        self._cuts.pop()
        for end in list(self._spoiled):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        while True:
            near, _ = self._listener.accept()
            threading.Thread(target=self._answer, args=(near,), daemon=True).start()

    def _answer(self, near: socket.socket) -> None:
        deadline = time.monotonic() + FIND_CALLER_S
        with near, suppress(OSError):
            while (inode := callers.far_inode(near)) and time.monotonic() < deadline:
                for wire in (self, *self._wires):
                    if callers.hold(wire._pids.copy(), inode):
                        if wire is not self:
                            self._record.add("detour", node=wire._phone, to=self._phone)
                        return wire._carry(near)
                time.sleep(0.01)

    def _carry(self, near: socket.socket) -> None:
        with suppress(OSError), socket.create_connection(self._target) as far:
            back = threading.Thread(target=self._pump, args=(far, near), daemon=True)
            back.start()
            self._pump(near, far)
            back.join()
        self._spoiled.discard(near)

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for data in self._receive(source):
                if self._cuts:
                    self._spoiled.add(source)
                elif source in self._spoiled:
                    break
                else:
                    sink.sendall(data)
        self._spoiled.discard(source)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _receive(self, source: socket.socket) -> Iterator[bytes]:
        """Gives each piece, in order, once its delay is over."""
        line: deque[tuple[float, bytes]] = deque()
        readable = select.poll()
        readable.register(source, select.POLLIN)
        while True:
            left_s = line[0][0] - time.monotonic() if line else 0
            if line and left_s <= 0:
                yield line.popleft()[1]
            elif not line or readable.poll(left_s * 1000):
                if not (data := source.recv(1 << 18)):
                    break
                line.append((time.monotonic() + self.delay_s, data))
        for due_s, data in line:
            time.sleep(max(0, due_s - time.monotonic()))
            yield data
