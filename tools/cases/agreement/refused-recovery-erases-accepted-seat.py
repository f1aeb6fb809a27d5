#!/usr/bin/env python3
# A phone whose addition is done is a device, also if a request of its own to recover was refused before.
from owners import *

start_relays(proxied=False), family("laptop", devices=())
old_link = k("bob", "link", "ann")["link"]
k("ann", "put", "note", "hello")
change = k("ann", "guardians", "deal")["operation"]
for _ in range(6):
    wake("ann", *G)
    for g in G:
        [k(g, "approve", it["id"]) for it in k(g, "requests")["requests"] if it["answer"] == "open"]
need(operation("ann", change)["state"] == "done", "the guardian change")

# Ann's phone queues the laptop's addition, and is mislaid. So she tries the link that she has kept.
accepted = k("laptop", "accept", k("ann", "invite", "device")["invitation"])
addition = k("ann", "devices", "add", accepted["acceptance"], "--code", accepted["code"])[
    "operation"
]
if not CONTROL:
    asked = k("laptop", "recover", old_link)["operation"]
    wake("laptop")
    need(operation("laptop", asked)["state"] == "refused", "the old link is refused")

# The phone turns up.
wake(*["ann", *G, "laptop"] * 5)
if operation("ann", addition)["state"] == "refused":
    print("The addition is refused."), sys.exit(0)
need(operation("ann", addition)["state"] == "done", "the addition")
seat = next(it for it in own("ann")["members"] if it["name"] == "laptop")
phase, code, note = own("laptop")["phase"], wake("laptop")[0], state("laptop", "note")
print(f"The addition is done, and Ann lists the laptop with the trouble {seat['trouble']}.")
print(f"The laptop is {phase}, its sync exits with {code}, and its note is {note}.")
sys.exit(int(phase != "active" and seat["trouble"] is None))
