#!/usr/bin/env python3
"""After `push-token remove` and a wake that exits with 0, a service of several cells must have taken that."""

import json
import os
import subprocess
import sys
import threading

import cell
import links
import pushing
from links import CONTROL, D, k, need, run, wake

SET = os.environ.get("SET") == "1"  # The twin: a new token must get the next question.
key = subprocess.run(
    ["openssl", "genpkey", "-algorithm", "RSA"], capture_output=True, text=True, check=True
).stdout
account = {
    "project_id": "mock",
    "client_email": "a@mock.test",
    "private_key": key,
    "token_uri": f"{pushing.URL}/token",
}
with open(f"{D}/account.json", "w") as file:
    json.dump(account, file)
settings = "[settings.urgent_mail]\npushes = 60\nperiod_s = 120\nphone_gap_s = 1\n"
names = cell.init(
    2,
    settings + f'[settings.urgent_mail.fcm]\nkey_file = "{D}/account.json"\nurl = "{pushing.URL}"',
)
cell.start(*names), need(cell.becomes_whole(), "the cells are whole")


def cell_of(id):
    return cell.partition_of(id) // 512


links.phones("ann", "new"), k("ann", "create")
anns = cell_of(cell.journal_of("ann"))
for number in range(64):  # Half of all phones have their token in the other cell.
    links.phones(bob := f"bob{number}")
    if cell_of(k(bob, "card")["phone"]) != anns:
        break
G = ["g1", "g2", "g3", "g4", bob]
links.phones(*G[:4])
for g in G:
    k("ann", "admit", k(g, "accept", k("ann", "invite", "guardian")["invitation"])["acceptance"])
k("ann", "found"), wake("ann", *[*G, "ann"] * 2)
for g in G:
    k(g, "push-token", "set", f"fcm:{g}")
    need(
        cell.becomes(lambda g=g: wake(g) == [0] and k(g, "push-token")["relays"]),
        "the token is taken",
    )
cell.dial_only(bob, f"a{anns}")

k(bob, "push-token", *(["set", "fcm:fresh"] if SET else ["remove"]))
if not CONTROL:  # The trigger: one relay of the other cell is half a second late.
    cell.freeze(late := f"a{1 - anns}")
    threading.Timer(0.5, cell.thaw, [late]).start()
done = run(bob, "sync", "--at-most", "20s")
elapsed_ms = json.loads(done.stdout)["elapsed_ms"]
print(f"Bob's wake exits with {done.returncode} after {elapsed_ms} ms:", k(bob, "push-token"))
sys.exit(int(done.returncode == 0 and not k(bob, "push-token")["relays"]))
