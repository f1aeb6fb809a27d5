#!/usr/bin/env python3
# A renamed value keeps a name: once its new name's orphan is gone, keeping the old name's delete is a conflict.
from hot import *

family("ann", "tablet")
put("ann", "pin", "11111" if CONTROL else "1111"), put("ann", "pin.next", "2222")
rounds("ann", "tablet", count=1)
k("tablet", "apply", "--put", "pin", "2222", "--delete", "pin.next")
k("ann", "devices", "remove", "tablet"), rounds("ann")
links.add_device("ann", "tablet"), rounds("ann"), rounds("tablet", "ann")
k("ann", "orphans", "pin", "--discard")
done = run("ann", "orphans", "--keep")
rounds("ann", count=2)
got = {key: values("ann", key) for key in ("pin", "pin.next")}
print("orphans --keep:", done.returncode, got)
verdict("2222" in got["pin"] + got["pin.next"])
