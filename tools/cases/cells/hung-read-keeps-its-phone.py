#!/usr/bin/env python3
"""If one relay's disk hangs in a read, the phone that waits for it goes on with a twin. The control hangs its syncs instead."""

import os
import socket
import subprocess
import sys
import threading
import time

import slowdisk
from cell import dial_only, found_family, has, init, listens, save, status, try_start
from links import CONTROL, D, K, need
from operating import whole

for name in init():
    need(try_start(name, *slowdisk.prefix(name)), name)
whole(), found_family()
for index in range(4):
    need(save("ann", f"photo{index}", os.urandom(2 << 20)), "the photo is confirmed")

# As a load balancer would: the first connection goes to a0, and every later one to b0.
server = socket.create_server(("127.0.0.1", 0))
dials = []


def pump(source, sink):
    try:
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def balance():
    while True:
        near = server.accept()[0]
        dials.append("b0" if dials else "a0")
        far = socket.create_connection(("127.0.0.1", int(listens[dials[-1]].split(":")[1])))
        for pair in ((near, far), (far, near)):
            threading.Thread(target=pump, args=pair, daemon=True).start()


threading.Thread(target=balance, daemon=True).start()
listens["balancer"] = f"127.0.0.1:{server.getsockname()[1]}"
dial_only("tablet", "balancer")

slowdisk.evict(f"{D}/a0/data")
slowdisk.set_ms("a0", "sync" if CONTROL else "read", int(os.environ.get("MS", "600000")))
began, seconds = time.monotonic(), os.environ.get("WAKE_S", "25")
done = subprocess.run(
    [K, "--home", f"{D}/tablet", "sync", "--at-most", f"{seconds}s"],
    capture_output=True,
    text=True,
    check=False,
)
print(
    f"sync exits with {done.returncode} after {time.monotonic() - began:.0f} s and {dials}. {done.stderr.strip()}"
)
print("a0:", status()["a0"]["unhealthy"])
sys.exit(0 if done.returncode == 0 and has("tablet", "photo3") else 1)
