"""Ann's phone, tablet and laptop, with days that pass. Needs root, `unshare` and `cc`."""

import links
from links import *

G = ["bob", "cy", "di", "ed", "flo"]
SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
  int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, t);
  if (!result && id == CLOCK_REALTIME) t->tv_sec += atol(getenv("AHEAD_S"));
  return result;
}
"""
day = 0


def days_pass(count):
    """All phones' later commands run as if the machine had stayed on for that much longer."""
    global day
    if not day:
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", f"{D}/days.so", "-xc", "-", "-ldl"],
            input=SHIM,
            text=True,
        )
    day += count
    ahead, links.K = day * 86400, f"{D}/day{day}"
    with open(links.K, "w") as file:
        file.write(
            f'#!/bin/sh\nexec unshare --time --boottime {ahead} env AHEAD_S={ahead} LD_PRELOAD={D}/days.so {K} "$@"\n'
        )
    os.chmod(links.K, 0o755)


def family(*devices):
    start_relays(), phones("ann", *devices, *G), k("ann", "create")
    for home in G:
        k(
            "ann",
            "admit",
            k(home, "accept", k("ann", "invite", "guardian")["invitation"])["acceptance"],
        )
    for home in devices:
        answer = k(home, "accept", k("ann", "invite", "device")["invitation"])
        k("ann", "admit", answer["acceptance"], "--code", answer["code"])
    k("ann", "found"), wake(*["ann", *devices, *G] * 2, "ann", *devices)


def agree(epoch):
    """The guardians say yes to whatever Ann asks, until the epoch has ended."""
    for _ in range(8):
        wake("ann", *G)
        for question in k("ann", "requests")["requests"]:
            for home in G:
                run(home, "approve", question["id"])
        if k("ann", "status")["own"]["epoch"] > epoch and not k("ann", "status")["operations"]:
            return
    need(False, "no commit")


def compact():
    """Ann has replaced values dropped, with her guardians' yeses."""
    k("ann", "compact"), agree(k("ann", "status")["own"]["epoch"])
    epoch = k("ann", "status")["own"]["epoch"]
    days_pass(31), wake("ann", *G, "ann"), days_pass(8), agree(epoch)
    wake(*G, "ann")
    need(k("ann", "space")["waiting_bytes"] == 0, "no release")


def metered_wake(home):
    serve = spawn(links.K, "--home", f"{D}/{home}", "serve", "--metered", stdout=subprocess.PIPE)
    serve.stdout.readline(), wake(home), serve.terminate(), serve.wait()


def cut_wake(home):
    """The link to each relay breaks after 400 KB. The control's wake is whole."""
    path.left = {} if CONTROL else {0: 400_000, 1: 400_000}
    for _ in range(20):
        run(home, "sync", "--at-most", "20s" if CONTROL else "3s")
        if k(home, "status")["own"]["epoch"] == k("ann", "status")["own"]["epoch"]:
            path.left = {}
            return
    need(False, "it lacks the release")


def shown(home, *scope):
    """Each key's values, by their lengths. None if the phone answers `busy`, which is never wrong."""
    done = run(home, "list", *scope)
    if done.returncode == 5:
        return None
    need(done.returncode == 0, done.stderr)
    return {
        it["key"]: [v["bytes"] for v in it["versions"]] for it in json.loads(done.stdout)["keys"]
    }
