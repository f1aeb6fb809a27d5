#!/usr/bin/env python3
# After an upgrade, `abandon --former` must be refused while the successor lacks the copy of a film that this phone holds (P203, R20).
import links
from successors import *

NOW, links.K = links.K, os.environ["KINFOLD_080"]
two_devices()
k("a", "put", "list", "tea"), k("b", "put", "list", "milk")
wake(*["a", "b", *OLD] * 2, "a", "b")
k("a", "succeed")
# b goes on saving before it accepts its seat, and then sleeps.
(
    k("b", "put", "film", data=os.urandom(4 << 20)),
    k("b", "put", "list", "oat milk"),
    k("a", "put", "list", "soy milk"),
)
wake("b", *OLD, "b")
need(state("b", "film") == "acknowledged", "b holds the acknowledged film")
found_with("a", NEW, "b"), wake(*["a", *NEW] * 3, "a")
k("a", "succeed")  # copies what has arrived since
if not CONTROL:
    k("a", "succeed")  # the trigger: a third pass of 0.8.0
need(short_wake("a", "up").returncode == 5, "a's wake is too short for the film")
shutil.rmtree(f"{D}/a")  # and then a is lost
links.K = NOW  # all phones upgrade
wake(*[*NEW, "b"] * 3)
need(k("b", "status")["own"]["phase"] == "active", "b has joined")
print("b: succeed --partial", run("b", "succeed", "--partial").stdout)
wake(*["b", *NEW] * 2, "b")
print("b:", k("b", "status")["former"], "wait", run("b", "wait", "--timeout", "2s").returncode)
abandoned = run("b", "abandon", "--former").returncode
print("b: abandon --former", abandoned, "film", state("b", "film"))
verdict(
    (
        "b keeps the former identity, or the successor has the film",
        abandoned != 0 or state("b", "film") == "acknowledged",
    )
)
