#!/usr/bin/env python3
# Requests that one phone passes on must not hold back the question of another person, also once a guardian has said no to them.
from cell import becomes
from pushing import *

start_pushing_relays(1, "phone_gap_s = 2")
WARDS = ["ann", "ben", "cat", "dan"]
phones(*WARDS, "zoe", "bob", "stolen", "di", "ed", "flo", "gus")
for ward in WARDS:
    found(ward, ["bob", "stolen", "di", "ed", "flo"])
found("zoe", ["bob", "gus", "di", "ed", "flo"])  # The stolen phone has no seat here.
register("bob")


def ask(new, guardian, ward):
    phones(new)
    asked = k(new, "recover", k(guardian, "link", ward)["link"])
    k(guardian, "requests", asked["request"]), k(guardian, "approve", asked["code"]), wake(guardian)
    return asked["code"]


codes = []
for turn in range(2):
    codes += [ask(f"new{turn}{ward}", "stolen", ward) for ward in WARDS]
    time.sleep(8)
wake("di")
if not CONTROL:
    for code in codes:
        k("di", "decline", code)
wake("di"), time.sleep(9)
need(becomes(lambda: pushes("bob", "question")), "no push came")
before = len(pushes("bob", "question"))
ask("zoe2", "gus", "zoe"), becomes(lambda: len(pushes("bob", "question")) > before, 15)
after = len(pushes("bob", "question"))
print(
    f"One phone's requests caused {before} visible pushes. Zoe's recovery then caused {after - before}."
)
sys.exit(0 if after > before else 1)
