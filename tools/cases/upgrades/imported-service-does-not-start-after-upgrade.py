#!/usr/bin/env python3
"""A service that has imported a relay under the first release with cells starts, and can be operated, after an upgrade."""

import os
import shutil
import sys

import links
from cell import change, found_family, listens, log, service, try_start
from links import D, need, wake
from mixing import NEW, stop, use
from operating import must, whole

NAMES = ["a0", "b0", "c0"]
links.K = os.environ["KINFOLD_090"]
links.start_relays(1, proxied=False), found_family(), links.relay_down(0)

use(os.environ["KINFOLD_CELLS"])
listens["a0"] = links.contacts[0].split("@")[1]
os.mkdir(f"{D}/service"), shutil.copy(f"{D}/r0/relay.key", f"{D}/service/service.key")
change(NAMES), whole()
must("import", f"{D}/r0", "--relay", links.contacts[0])
need(wake("tablet") == [0], "the import has ended")

use(NEW)
stop("a0")
runs, status = try_start("a0"), service("status")
print(f"The upgraded relay starts: {runs}. {'' if runs else log('a0').splitlines()[-1]}")
print(f"`service status` exits with {status.returncode}. {status.stderr.decode()}")
sys.exit(0 if runs and status.returncode == 0 else 1)
