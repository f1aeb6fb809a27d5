#!/usr/bin/env python3
# From when a device's removal is proposed until it is committed, a look-up doubts the keys.
from owners import *

start_relays(proxied=False), family()
ann = own("ann")
stolen = next(it["kid"] for it in ann["members"] if it["name"] == "tablet")


def look_up():
    words = [word for it in contacts for word in ("--relay", it)]
    done = run("server", "keys", ann["journal"], ann["identity"], *words, "--state", f"{D}/state")
    return done.returncode, stolen in done.stdout.decode()


need(look_up() == (0, True), "the first look-up")
if not CONTROL:
    # The thief rotates, and three guardians have approved that when Ann acts.
    k("tablet", "rotate"), wake("tablet", *G[:3])
removal = k("ann", "devices", "remove", "tablet")["operation"]
wake("ann")
need(operation("ann", removal)["state"] == "proposed", "the removal is proposed")
need(look_up() == (5, True), "the look-up doubts the keys")
wake(*G * 2)
code, has_key = look_up()
print(
    f"Ann's removal is {operation('ann', removal)['state']}. `keys` exits with {code}. It has the stolen key: {has_key}"
)
sys.exit(int(code == 0 and has_key))
