#!/usr/bin/env python3
"""A token that was removed or replaced gets no push, though a paused relay reads it afterwards."""

import json
import subprocess
import sys

import cell
from links import CONTROL, D, K, found, k, need, phones, spawn, wake
from pushing import URL, pushes, register, seen

key = subprocess.run(
    ["openssl", "genpkey", "-algorithm", "RSA"], capture_output=True, text=True, check=False
)
account = {"project_id": "mock", "client_email": "mock@mock.test", "private_key": key.stdout}
with open(f"{D}/account.json", "w") as file:
    json.dump({**account, "token_uri": f"{URL}/token"}, file)
settings = f'urgent_mail.fcm = {{ key_file = "{D}/account.json", url = "{URL}" }}'
names = cell.init(settings=settings)
cell.start(*names), need(cell.becomes_whole(), "the cell is whole")
guardians = ["g1", "g2", "g3", "bob", "cy"]
phones("ann", "new", *guardians), found("ann", guardians), register("g1", "g2", "g3")


def relays_of(pid: int) -> list[str]:
    sockets = subprocess.getoutput("ss -Htnp state established").splitlines()
    ends = [it.split()[3] for it in sockets if f"pid={pid}," in it]
    return [it for it in names if cell.listens[it] in ends]


def is_confirmed(home: str) -> bool:
    wake(home)
    return [it["refusal"] for it in k(home, "push-token")["relays"]] == [None]


def change_beside_paused_relay(home: str, *change: str) -> None:
    app = spawn(K, "--home", f"{D}/{home}", "serve", stdout=subprocess.PIPE)
    app.stdout.readline()
    is_online = lambda: wake(home) == [0] and len(relays_of(app.pid)) == 1
    need(cell.becomes(is_online), "the phone is online")
    paused = relays_of(app.pid)[:1]
    if not CONTROL:
        cell.freeze(*paused)
    for arguments in [("set", f"fcm:old-{home}"), change]:
        k(home, "push-token", *arguments)
        need(cell.becomes(lambda: is_confirmed(home), 60), "the cell has confirmed it")
    app.terminate(), app.wait()
    cell.thaw(*paused), need(cell.becomes_whole(), "the cell is whole again")


change_beside_paused_relay("bob", "remove")
change_beside_paused_relay("cy", "set", "fcm:cy")

seen.clear()
asked = k("new", "recover", k("g1", "link", "ann")["link"])
k("g1", "requests", asked["request"]), wake("g1")
is_asked = lambda: pushes("g2", "question") and pushes("g3", "question")
need(cell.becomes(is_asked, 60), "the others get the question")
if not cell.becomes(lambda: pushes("cy", "question")):
    sys.exit("the new token does not get the question")
if cell.becomes(lambda: any(token.startswith("old") for _, token, *_ in seen), seconds=3):
    sys.exit("a token that was given up gets pushes")
