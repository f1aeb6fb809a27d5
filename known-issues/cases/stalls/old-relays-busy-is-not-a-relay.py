#!/usr/bin/env python3
# A phone must take the refusal of a busy relay of 0.8.0 for `busy`, and stay away. Needs strace.
import sys

import links
from links import *

links.K = K if CONTROL else os.environ["KINFOLD_080"]
start_relays(1)
links.K = K
G = [f"g{i}" for i in range(5)]
phones("ann", *G), found("ann", G), k("ann", "put", "note", "hello")
# The relay's disk hangs, so it refuses handshakes as it does in a crowd.
spawn(
    "strace",
    "-f",
    "-p",
    str(relays[0].pid),
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:delay_enter=40s",
)
children.reverse(), time.sleep(1), run("ann", "sync", "--at-most", "2s"), time.sleep(20)
dials = path.dials
said = run("g0", "sync", "--at-most", "10s")
print(f"exit {said.returncode} after {path.dials - dials} dials:", said.stderr.decode().strip())
need(said.returncode != 0, "the relay took the dial")
sys.exit(0 if b"is busy" in said.stderr else 1)
