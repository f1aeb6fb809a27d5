#!/usr/bin/env python3
# A guardian whose phone was never removed keeps its seat and its copy, also after a refused recovery of its own.
import links
from owners import *

subprocess.run(["bash", f"{os.path.dirname(links.__file__)}/days.bash"], cwd=D, check=True)
OTHERS = ["ann", *G[1:]]


def say_yes(owner):
    for _ in range(6):
        wake(owner, *OTHERS)
        for g in OTHERS:
            [
                k(g, "approve", it["id"])
                for it in k(g, "requests")["requests"]
                if it["answer"] == "open"
            ]


def a_month_later(home, *words, data=None):
    seconds = 31 * 86400
    later = [
        "unshare",
        "--time",
        "--boottime",
        str(seconds),
        "env",
        f"AHEAD_S={seconds}",
        f"LD_PRELOAD={D}/days.so",
    ]
    command = [*later, K, "--home", f"{D}/{home}", "--json", "--quiet", *words]
    return subprocess.run(command, input=data, capture_output=True, check=False)


# Bob guards Ann. He has an identity on a lost phone, and a second one on this phone, which he deletes.
start_relays(proxied=False), family("lost", devices=())
k("ann", "put", "note", "precious"), wake("ann", *G, "ann")
found("lost", OTHERS), found("bob", OTHERS)
old_link = k("cy", "link", "lost")["link"]
k("lost", "guardians", "deal"), say_yes("lost")
k("bob", "delete-account"), say_yes("bob")
links.run = run = a_month_later
say_yes("bob"), say_yes("bob")
need(own("bob")["phase"] == "deleted", "the deletion")

link = k("cy", "link", "lost")["link"] if CONTROL else old_link
need(any(run("bob", "recover", link).returncode == 0 for _ in range(2)), "the request")
wake(*["bob", "ann"] * 3)
need(
    CONTROL or k("bob", "operations")["operations"][-1]["state"] == "refused",
    "the old link is refused",
)
trouble = next(it["trouble"] for it in own("ann")["members"] if it["name"] == "bob")
copy = next(it for it in k("bob", "status")["held"] if it["journal"] == own("ann")["journal"])
print(
    f"Ann lists Bob with the trouble {trouble}. His copy is {copy['phase']}, with {copy['facts']} facts."
)
sys.exit(int(trouble is not None or copy["phase"] != "active"))
