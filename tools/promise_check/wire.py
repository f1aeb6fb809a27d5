"""One node's path to one relay: a proxy that can swallow bytes or delay them."""

import select
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress

# A ping has two bytes, and TLS 1.3 adds 22.
PING_BYTES = 24
# A gateway says "wait" after 1.5 s. A plain ping comes only after 3 s.
TOLD_AFTER_S = (1.45, 2.5)


class Opening:
    """Tells from sizes and times alone whether a gateway's first word was "wait".

    Relays up to 0.3.0 do not log it. The sides take turns: hello, hello, first records, answer.
    """

    def __init__(self, on_told: Callable[[float], None]) -> None:
        self._on_told = on_told
        self._turns = 0
        self._asked_s = 0.0

    def see(self, is_from_relay: bool, size: int) -> None:
        if self._turns < 4 and is_from_relay == bool(self._turns % 2):
            self._turns += 1
            now = time.monotonic()
            is_timely = TOLD_AFTER_S[0] < now - self._asked_s < TOLD_AFTER_S[1]
            if self._turns == 4 and size == PING_BYTES and is_timely:
                self._on_told(self._asked_s)
            self._asked_s = now


class Wire:
    """A cut one swallows bytes, and drops its sockets when mended. A slow one loses nothing."""

    def __init__(self, port: int, on_told: Callable[[float], None]) -> None:
        self._target = ("127.0.0.1", port)
        self._on_told = on_told
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._spoiled: set[socket.socket] = set()
        self.port: int = self._listener.getsockname()[1]
        self.is_cut = False
        self.delay_s = 0.0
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
        opening = Opening(self._on_told)
        with near, suppress(OSError), socket.create_connection(self._target) as far:
            back = threading.Thread(target=self._pump, args=(far, near, opening, True), daemon=True)
            back.start()
            self._pump(near, far, opening, False)
            back.join()
        self._spoiled.discard(near)

    def _pump(
        self, source: socket.socket, sink: socket.socket, opening: Opening, is_from_relay: bool
    ) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for data in self._receive(source):
                if self.is_cut:
                    self._spoiled.add(source)
                elif source in self._spoiled:
                    break
                else:
                    opening.see(is_from_relay, len(data))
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
