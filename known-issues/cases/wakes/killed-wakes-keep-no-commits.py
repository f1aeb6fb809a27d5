#!/usr/bin/env python3
# Wakes that the platform ends by a kill must keep their progress, so that a guardian that slept through many epochs catches up.
from links import *

start_relays()
G = [f"g{i}" for i in range(5)]
phones("ann", *G), found("ann", G)
online = [spawn(K, "--home", f"{D}/{h}", "serve") for h in ["ann", *G[:3]]]
time.sleep(1)
for i in range(600):
    k("ann", "rotate", *["--wait", "--timeout", "60s"] * (i % 15 == 14))
for child in online:
    child.terminate(), child.wait()

path.up = path.down = 50_000  # 400 kbit/s
epochs = []
for _ in range(4):
    wake_ = spawn(K, "--home", f"{D}/g4", "serve")
    time.sleep(8)
    wake_.terminate() if CONTROL else wake_.kill()
    wake_.wait()
    epochs.append(k("g4", "status")["held"][0]["epoch"])
print("g4's epoch after each wake of 8 s:", epochs)
sys.exit(0 if epochs[-1] else 1)
