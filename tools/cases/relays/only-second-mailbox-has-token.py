#!/usr/bin/env python3
# With both relays up, a question is shown promptly, though one was restarting when the phone sent its token.
from pushing import *

start_pushing_relays(2, "phone_gap_s = 2")
G = ["bob", "cy", "di", "ed", "flo"]
phones("ann", "new", *G), found("ann", G)
# Either relay may rank first, so Bob misses one and Di the other.
for i, home in enumerate(["bob", "di"]):
    if not CONTROL:
        relay_down(i)
    k(home, "push-token", "set", f"fcm:{home}"), run(home, "sync", "--at-most", "2s")
    need([it["refusal"] for it in k(home, "push-token")["relays"]][:1] == [None], "the token")
    if not CONTROL:
        need(relay_up(i), "the restart")
    need(wake("ann") == [0], "Ann's sync")
asked = k("new", "recover", k("cy", "link", "ann")["link"])
k("cy", "requests", asked["request"]), k("cy", "approve", asked["code"]), wake("cy")
time.sleep(20)
counts = [len(pushes(home, "question")) for home in ("bob", "di")]
print("Visible pushes to Bob and Di:", counts)
sys.exit(0 if all(counts) else 1)
