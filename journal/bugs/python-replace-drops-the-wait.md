# `dataclasses.replace` drops the waiting period

**How it showed.** A Python app replaced one guardian with `dataclasses.replace(holders, guardians=keys)`. The change committed, and the wait for recoveries went from two days to 0.

**Cause.** UniFFI marks records with `@dataclass` but declares no fields, so `replace` copied none and each took its default.

**Cure.** The generator drops the decorator, and `replace` raises. Each record has its own `__init__`, `__eq__` and `__str__`, so the decorator gave only a `repr` with no fields.
Declaring the fields would make `replace` work, but needs the generator to parse each signature. That was not tried.

Records have since got their own `__eq__`, `__hash__` and `__repr__`, which `Records` in `test_bindings.py` tests.
