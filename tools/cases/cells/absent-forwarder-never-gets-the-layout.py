#!/usr/bin/env python3
"""A relay that only forwards, and was down while one cell took another's place, serves again once it is back."""

import sys

from cell import (
    addresses,
    becomes,
    deploy,
    describe,
    dial_only,
    found_family,
    init,
    kill,
    listens,
    running,
    save,
    start,
    summary,
)
from links import CONTROL, D
from operating import must, whole
from ports import free_port

OLD, NEW = ["a0", "b0", "c0"], ["a1", "b1", "c1"]
listens["af"], addresses["af"] = (f"127.0.0.1:{free_port()}" for _ in range(2))
LINE = f'{{ name = "af", site = "a", address = "{addresses["af"]}", settings = {{ listen = "{listens["af"]}" }} }},'


def staff(names, *new):
    describe(names)
    path = f"{D}/service/service.toml"
    text = open(path).read().replace("relays = [\n", f"relays = [\n{LINE}\n")
    open(path, "w").write(text)
    must("init")
    for name in new:
        deploy(name), start(name)
    whole()


start(*init()), whole(), found_family(), staff(OLD, "af")
if not CONTROL:
    running["af"].terminate(), running["af"].wait()
staff(OLD + NEW, *NEW), must("balance", "--empty", "0"), staff(NEW)
kill(*OLD)
CONTROL or start("af")
dial_only("ann", "af")
if not becomes(lambda: save("ann", "note"), 15):
    sys.exit(summary())
