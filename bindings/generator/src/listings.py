# These take the place of UniFFI's readers of listings, which make about 50 calls for each key.
# See journal/bindings.md.

_uniffi_count = struct.Struct(">I").unpack_from
# A version's `bytes`, `state` and `device`, and the length of its `device_name`.
_uniffi_version_middle = struct.Struct(">QI4x64sI")
_uniffi_seconds = struct.Struct(">Q").unpack_from
_UNIFFI_SAVE_STATES = dict(enumerate(SaveState, start=1))


def _uniffi_versions_at(data: bytes, at: int) -> tuple[list[Version], int]:
    versions, (count,) = [], _uniffi_count(data, at)
    at += 4
    for _ in range(count):
        end = at + 4 + _uniffi_count(data, at)[0]
        version = object.__new__(Version)
        version.save = data[at + 4 : end].decode()
        version.bytes, state, device, size = _uniffi_version_middle.unpack_from(data, end)
        version.state = _UNIFFI_SAVE_STATES[state]
        version.device = device.decode()
        at = end + _uniffi_version_middle.size + size
        version.device_name = data[at - size : at].decode()
        version.saved_s = _uniffi_seconds(data, at + 1)[0] if data[at] else None
        at += 9 if data[at] else 1
        version.may_be_outdated = data[at] != 0
        at += 1
        versions.append(version)
    return versions, at


def _uniffi_entries_at(data: bytes, at: int) -> tuple[list[Entry], int]:
    entries, (count,) = [], _uniffi_count(data, at)
    at += 4
    for _ in range(count):
        entry, key = object.__new__(Entry), object.__new__(Key)
        middle = at + 4 + _uniffi_count(data, at)[0]
        end = middle + 4 + _uniffi_count(data, middle)[0]
        key.name = data[at + 4 : middle].decode()
        key.context = data[middle + 4 : end].decode()
        entry.key = key
        entry.versions, at = _uniffi_versions_at(data, end)
        entry.more = data[at] != 0
        at += 1
        entries.append(entry)
    return entries, at


def _uniffi_read_with(
    decode: typing.Callable[[bytes, int], tuple[object, int]], stream: _UniffiRustBufferStream
) -> object:
    value, stream.offset = decode(stream.data[: stream.len], stream.offset)
    return value


_UniffiFfiConverterSequenceTypeVersion.read = functools.partial(
    _uniffi_read_with, _uniffi_versions_at
)
_UniffiFfiConverterSequenceTypeEntry.read = functools.partial(_uniffi_read_with, _uniffi_entries_at)
