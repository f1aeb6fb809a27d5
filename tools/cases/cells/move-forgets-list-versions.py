#!/usr/bin/env python3
"""A move to a new cell fails no wake, if every relay was given every version of the list. HOW=replace replaces a machine instead."""

import os
import sys

import links
from cell import becomes, change, found_family, init, kill, listens, own_settings, start
from links import CONTROL, D, contacts, each, k, need, run
from operating import metric, must, operator_key, sign_list, whole
from ports import free_port

operator = operator_key()
ports = {name: free_port() for name in ("a0", "b0", "c0")}
own_settings.update({name: f', metrics = "127.0.0.1:{port}"' for name, port in ports.items()})
SETTINGS = f'relay_list = "{D}/relays.toml"\noperator = "{operator}"\nadmission = "open"'
names = init(settings=SETTINGS)


def publish(version, contact):
    sign_list(contact)
    has_it = lambda: all(
        metric(it, "kinfold_relay_list_version") == version for it in ports.values()
    )
    need(becomes(has_it), f"every relay has version {version}")


sign_list(contacts[0])
start(*names), whole()
links.phones = lambda *homes: each(
    lambda it: k(it, "init", it, "--relay", contacts[0], "--operator", operator), homes
)
found_family()

# Each list names only this service. The control signs one further version, and not two.
publish(2, f"{contacts[0]}+127.0.0.1:{free_port()}")
CONTROL or publish(3, contacts[0])
if os.environ.get("HOW") == "replace":
    for index, name in enumerate(names):
        names[index], listens[f"{name}x"] = f"{name}x", listens[name]
        kill(name), change(names, settings=SETTINGS), whole()
else:
    change([*names, "a1", "b1", "c1"], settings=SETTINGS), whole()
    must("balance", "--empty", "0"), whole()

done = run("tablet", "sync", "--at-most", "10s")
print(f"The tablet's sync exits with {done.returncode}. {done.stderr.decode()}")
sys.exit(0 if done.returncode == 0 else 1)
