#!/usr/bin/env python3
# Keeping the owner's own orphan does not save a thief's later orphans unasked.
from hot import *

family("ann", "tablet")
for key in ("draft", "will", "iban"):
    put("ann", key, f"anns-{key}")
rounds("ann", "tablet", count=1)
k("tablet", "rename", "draft", "letter")
# The tablet is stolen. The trigger: the thief's batch also writes the name that Ann has freed.
freed = [] if CONTROL else ["--put", "draft", "x"]
k("tablet", "apply", *freed, "--put", "iban", "thiefs-iban", "--delete", "will")
k("ann", "devices", "remove", "tablet"), rounds("ann")
links.add_device("ann", "tablet"), rounds("ann"), rounds("tablet", "ann")
need({"letter", "will"} <= {it["key"] for it in k("ann", "orphans")["orphans"]}, "all are orphans")

done = run("ann", "orphans", "letter", "--keep")
print(
    "orphans letter --keep:",
    done.returncode,
    done.stdout.decode().strip(),
    done.stderr.decode().strip(),
)
rounds("ann", count=2)
got = {key: values("ann", key, "--settled") for key in ("letter", "will", "iban")}
print("settled:", got, "orphans:", [it["key"] for it in k("ann", "orphans")["orphans"]])
verdict(got["will"] == ["anns-will"] and got["iban"] == ["anns-iban"])
