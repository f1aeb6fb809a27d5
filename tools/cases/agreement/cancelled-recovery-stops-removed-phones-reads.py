#!/usr/bin/env python3
# A removed device can read and export its data again once no request of its own to recover can win.
from hot import *

family("ann", "tablet")
put("tablet", "diary", "only-here")
k("ann", "devices", "remove", "tablet"), rounds("ann"), wake("tablet")
need(
    k("tablet", "status")["own"]["phase"] == "removed"
    and values("tablet", "diary") == ["only-here"],
    "the removed tablet reads",
)


def deal():
    number = k("ann", "guardians", "deal")["operation"]
    for _ in range(6):
        wake("ann"), each(wake, G)
        each(
            lambda g: [
                k(g, "approve", it["id"])
                for it in k(g, "requests")["requests"]
                if it["answer"] == "open"
            ],
            G,
        )
    need(
        any(
            it["operation"] == number and it["state"] == "done"
            for it in k("ann", "operations")["operations"]
        ),
        "the deal",
    )


asked = k("tablet", "recover", k("g1", "link", "ann")["link"])
wake("tablet")
if not CONTROL:
    k("tablet", "operations", "cancel", str(asked["operation"]))
deal()  # The request can now never win.
wake("tablet", "tablet", "tablet")
print(
    "the tablet is",
    k("tablet", "status")["own"]["phase"],
    [it["state"] for it in k("tablet", "operations")["operations"]],
)
codes = []
for words in (["get", "diary"], ["export", f"{D}/out"], ["export-stale", f"{D}/stale"]):
    done = run("tablet", *words)
    print(words[0], done.returncode, done.stderr.decode().strip()), codes.append(done.returncode)
verdict(codes[:2] == [0, 0])
