#!/usr/bin/env python3
# `--history` gives a key's current value before any other, so `export --history` puts that at the key's path.
from hot import *

family("ann", "tablet")
put("ann", "iban", "anns"), rounds("ann", "tablet", count=1)

# The trigger: the tablet's last saves reach the phone, and no guardian, before its removal.
if not CONTROL:
    (
        put("tablet", "iban", "thiefs", 100_000),
        put("tablet", "iban", "thiefs-second", 100_000),
        wake("tablet", "ann"),
    )
k("ann", "devices", "remove", "tablet")
for _ in range(5):
    wake("ann"), metered(*G)
wake("ann")
need(len(devices("ann")) == 1, "the tablet is removed")
latest, history = (
    values("ann", "iban", states=True),
    values("ann", "iban", "--history", states=True),
)
need(latest[0] == ("anns", "acknowledged"), "its saves are orphans")

k("ann", "export", f"{D}/out", "--history")
with open(f"{D}/out/iban", "rb") as file:
    exported = file.read().split(b"|")[0].decode()
print(
    f"get: {latest}\nget --history: {history}\nexport --history has {exported!r} at the key's path"
)
verdict(history[0] == latest[0] and exported == "anns")
