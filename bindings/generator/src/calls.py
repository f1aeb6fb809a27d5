# These take the place of UniFFI's helpers of the same names. See journal/bindings.md.

import atexit
import functools
import os


class _UniffiRustBufferBuilder(_UniffiRustBufferBuilder):
    """Gathers the parts in Python, and goes to Rust once, for a buffer of the right size."""

    def __init__(self) -> None:
        self.parts: list[bytes] = []

    def _pack_into(self, size: int, format: str, value: float) -> None:
        self.parts.append(struct.pack(format, value))

    def write(self, value: bytes) -> None:
        self.parts.append(value if type(value) is bytes else bytes(value))

    def discard(self) -> None:
        pass

    def finalize(self) -> _UniffiRustBuffer:
        size = sum(map(len, self.parts))
        # A large value is copied only once.
        parts = self.parts if size > 4096 * len(self.parts) else [b"".join(self.parts)]
        buffer = _UniffiRustBuffer.alloc(size)
        buffer.len = size
        address = ctypes.addressof(buffer.data.contents) if size else 0
        for part in filter(None, parts):
            ctypes.memmove(address, part, len(part))
            address += len(part)
        return buffer


def _uniffi_lower(cls: typing.Any, value: object) -> _UniffiRustBuffer:
    builder = _UniffiRustBufferBuilder()
    cls.write(value, builder)
    return builder.finalize()


def _uniffi_lift(cls: typing.Any, buffer: _UniffiRustBuffer) -> object:
    try:
        size = buffer.len
        # `bytes` slice quicker than a pointer, but a large value is copied only once.
        data = buffer.data[:size] if size < 1 << 20 else buffer.data
        stream = _UniffiRustBufferStream(data, size)
        value = cls.read(stream)
        if stream.offset != size:
            raise InternalError("junk data left in buffer")
        return value
    finally:
        buffer.free()


_UniffiConverterRustBuffer.lower = classmethod(_uniffi_lower)
_UniffiConverterRustBuffer.lift = classmethod(_uniffi_lift)


def _uniffi_trait_interface_call_with_error(
    call_status: typing.Any,
    make_call: typing.Callable[[], object],
    write_return_value: typing.Callable[[object], None],
    error_type: type[Exception],
    lower_error: typing.Callable[[Exception], _UniffiRustBuffer],
) -> None:
    # The call has failed until it is known to have worked, whatever is thrown and wherever.
    call_status.code = _UniffiRustCallStatus.CALL_UNEXPECTED_ERROR
    try:
        try:
            result = make_call()
        except error_type as error:
            call_status.error_buf = lower_error(error)
            call_status.code = _UniffiRustCallStatus.CALL_ERROR
            return
        if isinstance(result, typing.Awaitable):
            raise TypeError("a vault's methods cannot be async: nothing would await them")
        write_return_value(result)
        call_status.code = _UniffiRustCallStatus.CALL_SUCCESS
    except BaseException as error:  # noqa: BLE001 - Rust reports it
        call_status.error_buf = _UniffiFfiConverterString.lower(repr(error))


@_UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK
def _uniffi_continue(handle: int, poll_code: int) -> None:
    eventloop, future = _UniffiContinuationHandleMap.remove(handle)
    if poll_code == _UNIFFI_RUST_FUTURE_POLL_READY and asyncio._get_running_loop() is eventloop:
        # The poll itself found the call done, so the loop need not be woken to say so.
        _uniffi_set_future_result(future, poll_code)
    else:
        eventloop.call_soon_threadsafe(_uniffi_set_future_result, future, poll_code)


# crates/kinfold-ffi/src/python.rs says why Rust must not call Python once that has begun to exit.
_UniffiLib.kinfold_python_start.restype = _UNIFFI_RUST_FUTURE_CONTINUATION_CALLBACK
_uniffi_continuation_callback = _UniffiLib.kinfold_python_start(_uniffi_continue)
_uniffi_is_exiting = False


@atexit.register
def _uniffi_exit() -> None:
    global _uniffi_is_exiting
    _uniffi_is_exiting = True
    _UniffiLib.kinfold_python_exit()


# The first asynchronous call starts the library's threads. A process that is forked after that has
# none of them, and may have locks that they held. So nothing there may wait for one or take one.
_uniffi_has_threads = False
_uniffi_is_forked = False


def _uniffi_note_fork() -> None:
    global _uniffi_is_forked
    _uniffi_is_forked = _uniffi_has_threads


os.register_at_fork(after_in_child=_uniffi_note_fork)


class _UniffiHandle:
    """Owns the address of an object in Rust. Copies of the object share it, and it stays in its process.

    Every method of an object begins by cloning it, so that is where a forked child is stopped.
    """

    def __init__(self, kind: str, address: int) -> None:
        self._kind, self._address = kind, address
        self._clone = getattr(_UniffiLib, f"uniffi_kinfold_ffi_fn_clone_{kind}")
        self._free = getattr(_UniffiLib, f"uniffi_kinfold_ffi_fn_free_{kind}")

    def clone(self, kind: str) -> object:
        if kind != self._kind:
            raise TypeError(f"expected {kind}, found {self._kind}")
        # Another object's finaliser may make a call after this one's has run.
        if _uniffi_is_forked or not self._address:
            raise KinfoldError.Closed()
        return _uniffi_rust_call(self._clone, self._address)

    def __del__(self) -> None:
        address, self._address = self._address, 0
        if address and not _uniffi_is_forked:
            _uniffi_rust_call(self._free, address)

    def __deepcopy__(self, memo: object) -> object:
        return self

    def __reduce_ex__(self, protocol: typing.SupportsIndex) -> typing.NoReturn:
        raise TypeError(
            f"cannot pickle this {self._kind}: it works only in the process that made it"
        )


async def _uniffi_rust_call_async(
    rust_future: int,
    poll: typing.Callable[..., None],
    complete: typing.Callable[..., object],
    free: typing.Callable[[int], None],
    lift: typing.Callable[..., object],
    error_converter: object,
) -> object:
    global _uniffi_has_threads
    _uniffi_has_threads = True
    try:
        if _uniffi_is_forked:
            raise KinfoldError.Refused(
                "this process was forked from one that had used kinfold: fork before the first "
                'call, or start workers with multiprocessing.get_context("spawn")'
            )
        eventloop = _uniffi_get_event_loop()
        # Every call lets other tasks run at least once. It does so before it starts, because a
        # cancellation after it is done would hide what it did.
        await asyncio.sleep(0)
        while True:
            if _uniffi_is_exiting:
                raise RuntimeError("Python is exiting: register exit hooks after importing kinfold")
            future = eventloop.create_future()
            handle = _UniffiContinuationHandleMap.insert((eventloop, future))
            poll(rust_future, _uniffi_continuation_callback, handle)
            if await future == _UNIFFI_RUST_FUTURE_POLL_READY:
                return lift(_uniffi_rust_call_with_error(error_converter, complete, rust_future))
    finally:
        free(rust_future)


_UniffiPending: typing.TypeAlias = typing.Coroutine[typing.Any, typing.Any, None]
_UniffiArguments = typing.ParamSpec("_UniffiArguments")


class _UniffiWrite(_UniffiPending):
    """A `write` that ends its upload unless it succeeds.

    A `try` inside it would not do: the body of a task that is cancelled at once never runs.
    """

    def __init__(self, write: _UniffiPending, cancel: typing.Callable[[], None]) -> None:
        self.write, self.cancel = write, cancel

    def _step(self, step: typing.Callable[..., object], *arguments: object) -> typing.Any:
        try:
            return step(*arguments)
        except StopIteration:
            raise
        except BaseException:
            self.cancel()
            raise

    def send(self, value: object = None) -> typing.Any:
        return self._step(self.write.send, value)

    def throw(self, *error: typing.Any) -> typing.Any:
        return self._step(self.write.throw, *error)

    __next__ = send

    def __await__(self) -> typing.Any:
        return self


def _uniffi_ends_upload(
    write: typing.Callable[typing.Concatenate[Upload, _UniffiArguments], _UniffiPending],
) -> typing.Callable[typing.Concatenate[Upload, _UniffiArguments], _UniffiPending]:
    @functools.wraps(write)
    def guarded(
        upload: Upload, /, *values: _UniffiArguments.args, **named: _UniffiArguments.kwargs
    ) -> _UniffiPending:
        return _UniffiWrite(write(upload, *values, **named), upload.cancel)

    return guarded
