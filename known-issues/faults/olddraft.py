"""A family whose owner's phone has a whole-disk snapshot from before she founded her identity."""

from wholedisk import give_disk, put_back, take_snapshot  # isort: skip # noqa: F401 The cases take put_back from here.

from cell import GUARDIANS
from links import add_device, k, need, phones, wake


def found_with_snapshot():
    give_disk("ann")
    phones("ann", "tablet", *GUARDIANS), k("ann", "create")
    take_snapshot()
    invitation = k("ann", "invite", "guardian")["invitation"]
    for guardian in GUARDIANS:
        k("ann", "admit", k(guardian, "accept", invitation)["acceptance"])
    k("ann", "found"), wake("ann", *GUARDIANS, "ann"), add_device("ann", "tablet")
    for _ in range(4):
        wake("ann", *GUARDIANS, "tablet")
    need(wake("ann", "tablet") == [0, 0], "the devices sync")
