#!/usr/bin/env python3
# A guardian change is refused at once if its newcomer has dropped its seat and accepted any new invitation.
from owners import *

start_relays(proxied=False), family("laptop", devices=())
accepted = k("laptop", "accept", k("ann", "invite", "guardian")["invitation"])
k("ann", "admit", accepted["acceptance"], "--code", accepted["code"])
change = k("ann", "guardians", "change", "--add", "laptop")["operation"]

# Ann has sent her laptop the wrong kind of invitation, and puts that right.
wake("laptop"), k("laptop", "resign", "ann", "--drop"), wake("laptop", "laptop")
accepted = k(
    "laptop", "accept", k("ann", "invite", "friend" if CONTROL else "device")["invitation"]
)
for _ in range(8):
    need(wake("ann", *G, "laptop")[-1] == 0 or CONTROL, "the laptop's sync")
    for g in G:
        [k(g, "approve", it["id"]) for it in k(g, "requests")["requests"] if it["answer"] == "open"]
now = operation("ann", change)
print(f"The change is {now['state']}.")
for wait in now["waits_for"]:
    people = [(it["name"], it["trouble"]) for it in wait["people"]]
    print(
        f"It waits for the step {wait['step']} of {people}, for {(wait['until_s'] - time.time()) / 86400:.0f} days."
    )
sys.exit(int(now["state"] != "refused"))
