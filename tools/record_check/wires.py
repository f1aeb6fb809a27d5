"""The paths from phones to relays, and between relays."""

from __future__ import annotations

import asyncio
import builtins
import random
import time
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from typing import Any

from .callers import far_inode

HEAL_POLL_S = 0.05


def caller_of(writer: asyncio.StreamWriter) -> int:
    """The inode of the socket at the other end, or 0."""
    with suppress(OSError):
        return far_inode(writer.get_extra_info("socket"))
    return 0


class Wire:
    """One phone's path to one relay. Modes: open, refuse, hole, slow, or a number of bytes until it breaks.

    `mute` is a hole only for what the phone sends, and `deaf` only for what it is sent.
    """

    mode: str | int
    delay_s = 0.0
    ends: builtins.set[asyncio.StreamWriter]

    def __init__(
        self, loop: asyncio.AbstractEventLoop, port: int, wire_of: Callable[[int], Wire | None]
    ) -> None:
        """`wire_of` gives the wire, to the same relay, of the phone that has a socket."""
        self.loop, self.target, self.mode, self.ends = loop, port, "open", set()
        self.wire_of = wire_of
        self.server = asyncio.run_coroutine_threadsafe(
            asyncio.start_server(self.admit, "127.0.0.1", 0), loop
        ).result()
        self.port = self.server.sockets[0].getsockname()[1]

    def set(self, mode: str | int) -> None:
        old, self.mode = self.mode, mode
        if mode == "refuse" or old in ("hole", "mute", "deaf"):
            self.loop.call_soon_threadsafe(self.abort)

    def abort(self) -> None:
        for end in list(self.ends):
            end.transport.abort()

    async def admit(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """An invitation names its maker's wires, and must not lead another phone round its own cut."""
        await (self.wire_of(caller_of(writer)) or self).carry(reader, writer)

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        ends, left = [writer], [None]
        try:
            if self.mode != "refuse":
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.target)
                ends.append(far_writer)
                self.ends.update(ends)
                await asyncio.gather(
                    self.pump(reader, far_writer, ends, left, "mute"),
                    self.pump(far_reader, writer, ends, left, "deaf"),
                )
        except OSError:
            pass
        for end in ends:
            self.ends.discard(end)
            end.transport.abort()

    async def receive(self, reader: asyncio.StreamReader) -> AsyncIterator[bytes]:
        """Gives each piece, in order, once its delay is over."""
        while data := await reader.read(1 << 16):
            if self.delay_s:
                break
            yield data
        else:
            return
        line: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def fill(data: bytes) -> None:
            try:
                while data:
                    line.put_nowait((time.monotonic() + self.delay_s, data))
                    data = await reader.read(1 << 16)
            except OSError:
                pass
            line.put_nowait((0, b""))

        filling = asyncio.create_task(fill(data))
        while (piece := await line.get())[1]:
            await asyncio.sleep(piece[0] - time.monotonic())
            yield piece[1]
        await filling

    async def pump(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        ends: list[asyncio.StreamWriter],
        left: list[Any],
        own_hole: str,
    ) -> None:
        spoiled = False
        try:
            async for data in self.receive(reader):
                mode = self.mode
                if mode in ("hole", own_hole):
                    spoiled = True
                    continue
                if spoiled or mode == "refuse":
                    break
                if mode == "slow":
                    await asyncio.sleep(0.03)
                if isinstance(mode, int):
                    left[0] = (random.randint(1, mode) if left[0] is None else left[0]) - len(data)
                    if left[0] < 0:
                        writer.write(data[: left[0]])
                        break
                writer.write(data)
                await writer.drain()
            else:
                writer.write_eof()
                return
        except (OSError, RuntimeError):
            pass
        for end in ends:
            end.close()


class Gate:
    """The path to one relay's port for other relays.

    What is sent across a cut waits until that is over, as if the kernel had sent it again.
    """

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        port: int,
        site: int,
        site_of: Callable[[int], int | None],
        parted: set[tuple[int, int]],
    ) -> None:
        """`site_of` knows who has a socket. The first of each `parted` pair cannot send to the second."""
        self.target, self.site, self.site_of, self.parted = port, site, site_of, parted
        self.server = asyncio.run_coroutine_threadsafe(
            asyncio.start_server(self.carry, "127.0.0.1", 0), loop
        ).result()
        self.port = self.server.sockets[0].getsockname()[1]

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        caller = self.site_of(caller_of(writer))
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.target)
            await asyncio.gather(
                self.pump(reader, far_writer, (caller, self.site)),
                self.pump(far_reader, writer, (self.site, caller)),
            )
        writer.close()

    async def pump(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        way: tuple[int | None, int | None],
    ) -> None:
        with suppress(OSError):
            while data := await reader.read(1 << 18):
                await self.await_path(way)
                writer.write(data)
                await writer.drain()
        await self.await_path(way)
        writer.close()

    async def await_path(self, way: tuple[int | None, int | None]) -> None:
        while way in self.parted:
            await asyncio.sleep(HEAL_POLL_S)
