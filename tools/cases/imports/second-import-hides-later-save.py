#!/usr/bin/env python3
"""If a service is lost and a new one imports the same old relay, no wake catches up without a later acknowledged save."""

import os
import shutil
import sys

import links
from cell import (
    GUARDIANS,
    becomes_whole,
    change,
    found_family,
    has,
    kill,
    listens,
    running,
    save,
    service,
)
from links import CONTROL, D, need, wake

NAMES = ["a0", "b0", "c0"]


def make_service():
    shutil.rmtree(f"{D}/service", ignore_errors=True)
    os.mkdir(f"{D}/service")
    shutil.copy(f"{D}/r0/relay.key", f"{D}/service/service.key")
    change(NAMES)
    need(becomes_whole(), "the cell is whole")


def take_over():
    done = service("import", f"{D}/r0/relay.toml", "--relay", links.contacts[0])
    need(done.returncode == 0, done.stderr)


links.start_relays(1, proxied=False)
found_family()
links.relay_down(0)
listens["a0"] = links.contacts[0].split("@")[1]
make_service()
take_over()
wake(*GUARDIANS)
need(save("ann", "later") and not any(wake(*GUARDIANS, "ann")), "the save is acknowledged")
kill(*NAMES)
running.clear()
make_service()
if not CONTROL:
    take_over()
if wake("tablet") == [0] and not has("tablet", "later"):
    sys.exit("it has caught up without the save")
wake(*GUARDIANS)
sys.exit(0 if wake("tablet") == [0] and has("tablet", "later") else "guardians do not fill it")
