#!/usr/bin/env python3
# Notes that a new seat repeats are acknowledged over metered links, though a later batch has a photo.
from hot import *

family("ann", "tablet")
if not CONTROL:
    k("ann", "devices", "remove", "tablet"), rounds("ann")
    links.add_device("ann", "tablet"), rounds("ann")
for i in range(3):
    k("tablet", "apply", "--put", f"note{i}", "text", "--put", "index", str(i))
k("tablet", "apply", "--file", "photo", large("photo"), "--put", "index", "3")
for _ in range(4):
    metered("tablet"), each(wake, G), wake("ann")
got = [values("ann", f"note{i}", "--settled") for i in range(3)]
print("settled notes:", got, "orphans:", k("tablet", "status")["own"]["orphaned_saves"])
verdict(got == [["text"]] * 3)
