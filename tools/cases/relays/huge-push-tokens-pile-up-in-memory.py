#!/usr/bin/env python3
"""While a relay's disk hangs, one stranger's link with oversized push tokens must not take it past its bounds of memory."""

import subprocess
import sys
import time

import hanging
import links
from links import CONTROL, D, need, peak_mib
from stranger import FILLER, REGISTER, REGISTERED, Link, message, register, varint

# The cache, 64 MiB of large frames and 768 for sockets make under 1,000.
MOST_MIB, PROVIDER = 1300, "http://127.0.0.1:9"
subprocess.run(
    ["openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", f"{D}/key.p8"], check=True
)
operator = next(iter(links.k("operator", "relay-list", "key", f"{D}/operator.key").values()))
apns = f'key_file = "../key.p8"\nkey_id = "KEY0000001"\nteam_id = "TEAM000001"\ntopic = "a.b"\nurl = "{PROVIDER}"'
links.start_relays(
    1,
    f'operator = "{operator}"\ncache_bytes = {64 << 20}\n[urgent_mail.apns]\n{apns}\n',
    proxied=False,
)
links.relay_down(0), need(links.relay_up(0, *hanging.prefix("r0")), "the relay starts")
relay, link = links.relays[0], Link(links.contacts[0])
apns_token = lambda serial: message(
    REGISTER, varint(serial) + b"\1\0\x20" + bytes([serial]) * 32, True
)
link.send(apns_token(1)), need(link.wait_for(REGISTERED) == b"\1\0", "it takes a token")

# Any change of any phone's token is a write that now hangs.
hanging.hang("r0"), link.send(apns_token(2)), time.sleep(1)
body = message(FILLER, varint(10**6) + bytes(10**6), True) if CONTROL else register(b"x" * 10**6)
before, began, sent = peak_mib(relay), time.monotonic(), 0
is_over = lambda: relay.poll() is not None or peak_mib(relay) >= MOST_MIB
try:
    while sent < 2000 and time.monotonic() < began + 90 and not is_over():
        link.send(body)
        sent += 1
except OSError:
    print("The relay has ended the link.")
print(
    f"After {sent} frames of 1 MB in {time.monotonic() - began:.0f} s, the relay has gone from {before} to {peak_mib(relay)} MiB."
)
sys.exit(int(is_over()))
