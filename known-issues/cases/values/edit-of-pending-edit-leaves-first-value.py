#!/usr/bin/env python3
# A value does not show beside, or in place of, an acknowledged save that has replaced it through a pending one.
from hot import *

links.start_relays(1)
family("ann", "tablet", "laptop", relays=0)
put("ann", "cv", "first", 12_000_000), wake("ann", "tablet")
each(wake, G)  # They acknowledge it, which the tablet has yet to hear.
put("tablet", "cv", "second", 100_000), wake("tablet")

# The trigger: the laptop's link is cut once it has the second value, and before it has all of the first.
if not CONTROL:
    links.path.left[0] = 3_000_000
run("laptop", "sync", "--at-most", "4s")
links.path.left.clear()
need(values("laptop", "cv") == ["second"], "the laptop shows the second value alone")
need(
    ("first" in values("laptop", "cv", "--history")) == CONTROL,
    "the cut comes amid the first value",
)

# The laptop edits what it shows. The guardians are on metered links, so the second value stays pending.
put("laptop", "cv", "third"), wake("laptop"), metered(*G), wake("ann", "tablet", "laptop")
shown = {home: values(home, "cv", "--settled") for home in ("ann", "tablet", "laptop")}
need(all("third" in it for it in shown.values()), "the edit is acknowledged")
recover("next", "ann", G[:3], lambda homes: metered(*homes))
rounds("next")
recovered = values("next", "cv")
print(f"settled: {shown}; recovered: {recovered}")
verdict(all(it == ["third"] for it in [*shown.values(), recovered]))
