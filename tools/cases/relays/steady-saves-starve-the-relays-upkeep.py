#!/usr/bin/env python3
"""A relay whose syncs take 0.6 s, and which confirms every save, stays healthy under steady saves."""

import re
import sys
import time
import urllib.error
import urllib.request

import links
import slowdisk
from crowd import Crowd
from links import CONTROL, need
from ports import free_port

SECONDS, PORT = 20, free_port()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fault():
    try:
        opener.open(f"http://127.0.0.1:{PORT}/health", timeout=5)
    except urllib.error.HTTPError as error:
        return error.read().decode().strip()


links.start_relays(1, f'metrics = "127.0.0.1:{PORT}"\n', proxied=False), links.relay_down(0)
need(links.relay_up(0, *slowdisk.prefix("r0")), "the relay starts")
# One owner leaves gaps between the commits, and thirty leave none.
crowd = Crowd(links.contacts[0], 1 if CONTROL else 30)
slowdisk.set_ms("r0", "sync", 600)
for _ in range(2 if CONTROL else 7):
    crowd.tell("keep_saving", SECONDS)
    faults = [time.sleep(0.5) or fault() for _ in range(2 * SECONDS)]
    faults, confirmed = [it for it in faults if it], crowd.answers()
    print(
        f"{confirmed} saves were confirmed in {SECONDS} s. /health was 503 for {len(faults) / 2} s."
    )
    # One tending that waits for its turns fairly takes under 5 s.
    if long := [it for it in faults if int(re.sub(r"\D", "", it) or 0) > 8000]:
        need(confirmed > 5 * SECONDS, "the machine keeps up")
        sys.exit(long[-1])
