#!/usr/bin/env python3
# The puts of one `apply` are acknowledged and recovered together or not at all, also if a new seat repeats them.
from hot import *

family("ann", "tablet")
k("ann", "apply", "--put", "cash", "100", "--put", "bank", "0"), rounds("ann", "tablet", count=1)

# The trigger: the tablet is removed and added again while it is offline, so it will repeat its next saves.
if not CONTROL:
    k("ann", "devices", "remove", "tablet"), rounds("ann")
    links.add_device("ann", "tablet"), rounds("ann")
    need(len(devices("ann")) == 2, "the tablet has a new seat")

k("tablet", "apply", "--put", "cash", "60", "--put", "bank", "40")
put("ann", "cash", "95"), rounds("ann", count=1)
rounds("tablet", "ann", count=4)
need(k("tablet", "status")["own"]["pending_facts"] == 0, "nothing is pending")

settled = {key: values("ann", key, "--settled") for key in ("cash", "bank")}
recover("next", "ann", G[:3])
recovered = {key: values("next", key, "--settled") for key in ("cash", "bank")}
print(f"settled: {settled}; recovered: {recovered}")
verdict(all(("60" in it["cash"]) == ("40" in it["bank"]) for it in (settled, recovered)))
