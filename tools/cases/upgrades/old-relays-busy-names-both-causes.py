#!/usr/bin/env python3
# A busy relay of 0.8.0 refuses as a web filter does, so a phone must name both causes. Needs strace.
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
expected = b"is busy" if CONTROL else b"is not a relay, or is an overloaded one of 0.8.0"
sys.exit(0 if expected in said.stderr else 1)
