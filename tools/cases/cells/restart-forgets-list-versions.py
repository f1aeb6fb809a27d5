#!/usr/bin/env python3
"""A rolling restart fails no wake, if every relay was given every version of the list."""

import os
import sys

import links
from cell import becomes, found_family, init, own_settings, running, start
from links import CONTROL, D, contacts, each, k, need, run
from operating import metric, operator_key, sign_list, whole
from ports import free_port

operator = operator_key()
ports = {name: free_port() for name in ("a0", "b0", "c0")}
own_settings.update({name: f', metrics = "127.0.0.1:{port}"' for name, port in ports.items()})
names = init(
    settings=f'relay_list = "{D}/relays.toml"\noperator = "{operator}"\nadmission = "open"'
)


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

# The operator adds an address, and takes it away again. Each list names only this service.
# Both come between two tendings, since each relay is held up as it reads its file of bans.
bans = [f"{D}/{name}/service.key.banned" for name in names]
each(os.mkfifo, bans)
held = [os.open(it, os.O_WRONLY) for it in bans]
publish(2, f"{contacts[0]}+127.0.0.1:{free_port()}")
publish(3, contacts[0])
each(os.unlink, bans), each(os.close, held)
for name in [] if CONTROL else names:
    running[name].terminate(), running[name].wait(), start(name), whole()

done = run("tablet", "sync", "--at-most", "10s")
print(f"The tablet's sync exits with {done.returncode}. {done.stderr.decode()}")
sys.exit(0 if done.returncode == 0 else 1)
