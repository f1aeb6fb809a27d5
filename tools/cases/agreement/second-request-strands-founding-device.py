#!/usr/bin/env python3
# A phone that the genesis seats becomes a working device, also if its own requests to recover were refused or cancelled first.
from hot import *

links.start_relays(2, proxied=False), links.phones("ann", "laptop", *G)
k("ann", "create"), enlist("ann", G, ["laptop"]), k("ann", "found")
put("ann", "note", "hello"), rounds("ann", count=2)

# The laptop has not synced since it accepted. Ann mislays her phone, so the laptop asks to recover, and she cancels that.
for _ in range(1 if CONTROL else 2):
    asked = k("laptop", "recover", k("g1", "link", "ann")["link"])
    k("laptop", "operations", "cancel", str(asked["operation"]))

rounds("ann", "laptop", count=5)
seat = next(it for it in k("ann", "status")["own"]["members"] if it["name"] == "laptop")
phase, report = k("laptop", "status")["own"]["phase"], run("laptop", "sync", "--at-most", "20s")
print(
    f"Ann lists the laptop with the trouble {seat['trouble']}. It is {phase}, and its sync exits with {report.returncode}."
)
for words in (["get", "note"], ["put", "x", "1"], ["recover", k("g1", "link", "ann")["link"]]):
    done = run("laptop", *words)
    print(words[0], done.returncode, done.stderr.decode().strip())
verdict(phase == "active" or seat["trouble"] is not None)
