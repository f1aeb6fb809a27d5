# Records and variants compare, hash and print by their fields.

_UniffiRecord = typing.TypeVar("_UniffiRecord", bound=type)


def _uniffi_frozen(value: object) -> object:
    if isinstance(value, list):
        return tuple(map(_uniffi_frozen, value))
    if isinstance(value, dict):
        return frozenset((key, _uniffi_frozen(it)) for key, it in value.items())
    return value


def _uniffi_by_value(record: _UniffiRecord) -> _UniffiRecord:
    def equals(self: object, other: object) -> object:
        return vars(self) == vars(other) if type(other) is type(self) else NotImplemented

    def hashed(self: object) -> int:
        return hash((record, _uniffi_frozen(vars(self))))

    def shown(self: object) -> str:
        fields = ", ".join(f"{name}={value!r}" for name, value in vars(self).items())
        return f"{record.__name__.removeprefix('UniffiEnumVariant')}({fields})"

    for name, method in {"__eq__": equals, "__hash__": hashed, "__repr__": shown}.items():
        setattr(record, name, method)
    return record
