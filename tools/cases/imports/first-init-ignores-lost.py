#!/usr/bin/env python3
"""If the operator first runs `service init --lost all`, as import.md says, no wake catches up without a lost service's saves."""

import os
import shutil
import sys

import links
from cell import GUARDIANS, deploy, describe, found_family, has, kill, listens, save, service, start
from links import CONTROL, D, need, wake
from operating import empty_folder, must, whole

NAMES = ["a0", "b0", "c0"]


def start_all():
    for name in NAMES:
        deploy(name), start(name)
    whole()


def take_over():
    must("import", f"{D}/r0/relay.toml", "--relay", links.contacts[0])


links.start_relays(1, proxied=False)
found_family()
links.relay_down(0)
listens["a0"] = links.contacts[0].split("@")[1]
os.mkdir(f"{D}/service"), shutil.copy(f"{D}/r0/relay.key", f"{D}/service/service.key")
describe(NAMES), must("init"), start_all(), take_over()
wake(*GUARDIANS)
need(save("ann", "later") and not any(wake(*GUARDIANS, "ann")), "the save is acknowledged")

# That service is lost. The operator makes a new one, and says that it follows a loss.
kill(*NAMES), empty_folder(NAMES)
if not CONTROL and service("init", "--lost", "all").returncode == 0:
    start_all()
else:
    must("init"), start_all(), must("init", "--lost", "all"), whole()
take_over()
code = wake("tablet")[0]
print(
    f"The tablet's sync exits with {code}. It has the acknowledged save: {has('tablet', 'later')}"
)
sys.exit(0 if code != 0 or has("tablet", "later") else 1)
