#!/usr/bin/env python3
"""A restore does not bring back a push token that its phone has removed since."""

import json
import subprocess
import sys

from cell import becomes, deploy, found_family, init, kill, start
from links import CONTROL, D, k, need, phones, wake
from operating import empty_folder, must, whole
from pushing import URL, pushes, register

key = subprocess.run(
    ["openssl", "genpkey", "-algorithm", "RSA"], capture_output=True, text=True, check=False
)
account = {"project_id": "mock", "client_email": "mock@mock.test", "private_key": key.stdout}
with open(f"{D}/account.json", "w") as file:
    json.dump({**account, "token_uri": f"{URL}/token"}, file)
settings = f'urgent_mail.fcm = {{ key_file = "{D}/account.json", url = "{URL}" }}'
names = init(settings=settings)
start(*names), whole()
found_family(), register("g1", "g2")
must("backup", f"{D}/backup")

if not CONTROL:
    # All relays are lost.
    kill(*names), empty_folder(names, settings), must("init")
    for name in names:
        deploy(name), start(name)
    whole()
k("g1", "push-token", "remove"), wake("g1")
need(k("g1", "push-token")["relays"][0]["refusal"] is None, "the service has taken the removal")
must("restore", f"{D}/backup")

phones("new")
asked = k("new", "recover", k("g4", "link", "ann")["link"])
k("g4", "requests", asked["request"]), k("g4", "approve", asked["code"]), wake("g4")
need(becomes(lambda: pushes("g2", "question")), "the other guardian is asked")
if becomes(lambda: pushes("g1", "question") or pushes("g1", "sync"), seconds=3):
    sys.exit("a phone that has removed its token gets pushes")
