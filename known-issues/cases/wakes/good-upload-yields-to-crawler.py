#!/usr/bin/env python3
# With one relay that crawls and one at 100 KB/s that is slow for 4 s, a 25 s wake must get a 1.5 MB photo to the good one.
from links import *

start_relays(2)
G = [f"g{i}" for i in range(5)]
phones("ann", *G), found("ann", G)
k("ann", "put", "photo", data=os.urandom(1_500_000))
path.own = {0: 4_000, 1: 100_000}
if CONTROL:
    relay_down(0)  # the trigger: the other relay is up, and crawls
(
    threading.Timer(8, path.own.update, [{1: 8_000}]).start(),
    threading.Timer(12, path.own.update, [{1: 100_000}]).start(),
)
code, sent = run("ann", "sync", "--at-most", "25s").returncode, path.moved["up"]
path.left = {0: -1, 1: -1}  # the radio goes off
time.sleep(2)
path.left, path.own = {}, {}
wake(*G)
kept = k("g0", "status")["held"][0]["bytes"]
print(f"exit {code}, {sent} bytes uploaded, and a guardian then holds {kept}")
sys.exit(0 if kept > 1_500_000 else 1)
