#!/usr/bin/env python3
"""`min(kinfold_cells_unserved)` must stay above 0 while two hung disks keep a cell from confirming, or KinfoldCellLost never fires."""

import re
import sys
import threading
import time
import urllib.request

import cell
import hanging
import links
from links import CONTROL, need
from ports import free_port

ports = {name: free_port() for name in ("a0", "b0", "c0")}
cell.own_settings.update({name: f', metrics = "127.0.0.1:{port}"' for name, port in ports.items()})
for name in cell.init(1):
    need(cell.try_start(name, *hanging.prefix(name)), cell.log(name))
need(cell.becomes_whole(), "a whole cell"), cell.found_family()
opener, wakes, is_over = urllib.request.build_opener(urllib.request.ProxyHandler({})), [], False


def keep_saving(home):
    while not is_over:
        links.run(home, "put", f"{home}{len(wakes)}", "x")
        wakes.append(links.run(home, "sync", "--at-most", "3s").returncode), time.sleep(0.3)


def unserved(name):
    text = opener.open(f"http://127.0.0.1:{ports[name]}/metrics", timeout=10).read().decode()
    return int(re.search(r"^kinfold_cells_unserved (\d+)", text, re.MULTILINE)[1])


# As the control, the two relays die.
cell.kill("b0", "c0") if CONTROL else hanging.hang("b0", "c0")
savers = [threading.Thread(target=keep_saving, args=[it], daemon=True) for it in ("ann", "tablet")]
[it.start() for it in savers], time.sleep(20)
least = ""
for _ in range(60):
    least += str(min(map(unserved, ["a0"] if CONTROL else ports)))
    time.sleep(1)
summary, is_over = cell.summary(), True
[it.join() for it in savers]
need(len(wakes) > 10 and 0 not in wakes, "every wake fails")
print(
    f"All {len(wakes)} wakes have failed. min(kinfold_cells_unserved) in each second from the 20th:\n{least}\n{summary}"
)
sys.exit(int("0" in least))
