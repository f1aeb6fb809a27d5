#!/usr/bin/env python3
"""Without `layout.toml`, `init` makes no second service under the key of the first."""

import os
import shutil
import sys

from cell import init, service
from links import CONTROL, D

for name in init():
    shutil.rmtree(f"{D}/service/{name}")
if not CONTROL:
    os.remove(f"{D}/service/layout.toml")
done = service("init")
if os.path.exists(f"{D}/service/a0/own.key"):
    sys.exit("a relay has a new key")
sys.exit(0 if done.returncode == 0 or b"layout.toml is missing" in done.stderr else done.stderr)
