"""Ann with a phone, a tablet and five guardians, and what the cases about agreement share."""

from links import *

G = ["bob", "cy", "di", "ed", "flo"]


def family(*more, devices=("tablet",), options=()):
    """Founds Ann's identity on the relays that run, and lets everyone sync."""
    phones("ann", *devices, *G, *more), k("ann", "create")
    for role, homes in (("guardian", G), ("device", devices)):
        invitation = k("ann", "invite", role)["invitation"]
        for home in homes:
            accepted = k(home, "accept", invitation)
            k("ann", "admit", accepted["acceptance"], "--code", accepted["code"])
    k("ann", "found", *options), wake("ann", *[*G, *devices, "ann"] * 2)
    need(all(own(it)["phase"] == "active" for it in ("ann", *devices)), "the devices are seated")


def own(home):
    return k(home, "status")["own"]


def held(home):
    return k(home, "status")["held"][0]


def operation(home, number):
    return next(it for it in k(home, "operations")["operations"] if it["operation"] == number)
