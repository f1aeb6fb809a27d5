#!/usr/bin/env python3
"""A cell that has handed everything over can be removed, though only one of its relays has come back from a power cut."""

from machines import operate

import sys
import time

from cell import change, describe, found_family, init, kill, start
from links import CONTROL
from operating import must, whole

OLD, NEW = ["a0", "b0", "c0"], ["a1", "b1", "c1"]
PUSHES = 'urgent_mail.command = ["true"]'
start(*init(settings=PUSHES)), whole(), found_family()
change(OLD + NEW, settings=PUSHES), whole()
must("balance", "--empty", "0")
time.sleep(3)
kill("b0", "c0")
if not CONTROL:
    kill("a0"), start("a0")
describe(NEW, PUSHES)
code, said = operate("init", seconds=30)
print(f"`init` exits with {code}: {said}")
sys.exit(int(code != 0))
