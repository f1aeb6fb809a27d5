#!/usr/bin/env python3
# Keeping the orphan of one key does not delete an acknowledged edit of another, which its writer never saw.
from hot import *

family("ann", "tablet")
put("ann", "draft", "first"), rounds("ann", "tablet", count=1)
k("tablet", "rename", "draft", "letter") if not CONTROL else put("tablet", "letter", "first")
k("ann", "devices", "remove", "tablet"), rounds("ann")
put("ann", "draft", "newer"), rounds("ann", count=1)
need(values("ann", "draft", "--settled") == ["newer"], "the edit is acknowledged")
links.add_device("ann", "tablet"), rounds("ann"), rounds("tablet", "ann")
need("letter" in [it["key"] for it in k("ann", "orphans")["orphans"]], "the rename is an orphan")

done = run("ann", "orphans", "letter", "--keep")
print(
    "orphans letter --keep:",
    done.returncode,
    done.stdout.decode().strip(),
    done.stderr.decode().strip(),
)
rounds("ann", "tablet", count=2)
got = {key: values("ann", key) for key in ("draft", "letter")}
print(got)
verdict("newer" in got["draft"])
