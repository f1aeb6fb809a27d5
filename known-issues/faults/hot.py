"""An owner with several devices and five guardians, all on the `kinfold` program."""

import base64
import json
import os
import subprocess
import sys

import links
from links import CONTROL, D, K, each, k, need, run, wake  # noqa: F401 The cases take CONTROL from here.

G = ["g1", "g2", "g3", "g4", "g5"]


def family(*devices, relays=2):
    if relays:
        links.start_relays(relays, proxied=False)
    links.phones(*devices, *G)
    k(devices[0], "create")
    enlist(devices[0], G, devices[1:])
    k(devices[0], "found")
    rounds(*devices)
    need(wake(*devices) == [0] * len(devices), "the devices sync")


def enlist(owner, guardians, devices=()):
    for role, homes in (("guardian", guardians), ("device", devices)):
        for home in homes:
            said = k(home, "accept", k(owner, "invite", role)["invitation"])
            k(owner, "admit", said["acceptance"], "--code", said["code"])


def rounds(*devices, guardians=G, count=3):
    for _ in range(count):
        wake(*devices), each(wake, guardians)
    wake(*devices)


def metered(*homes):
    """One wake of each, on a metered link."""

    def one(home):
        command = (K, "--home", f"{D}/{home}", "--json", "serve", "--metered", "--until-stdin-ends")
        server = links.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        need(server.stdout.readline(), "serve starts")
        run(home, "sync", "--at-most", "20s")
        server.stdin.close(), server.wait()

    each(one, homes)


def large(label, size=200_000):
    """The path of a large value that begins with this label."""
    with open(f"{D}/{label}.bin", "wb") as file:
        file.write(f"{label}|".encode() + os.urandom(size))
    return file.name


def put(home, key, label, size=0):
    k(home, "put", key, *(["--file", large(label, size)] if size else [label]))


def values(home, key, *flags, states=False):
    """The labels of the key's values, in their order."""
    found, count = [], 1
    while len(found) < count:
        done = run(home, "get", key, "--nth", str(len(found) + 1), *flags)
        if done.returncode == 3 and not found:
            break
        need(done.returncode == 0, (home, key, done.stderr))
        said = json.loads(done.stdout)
        label, count = base64.b64decode(said["base64"]).split(b"|")[0].decode(), said["values"]
        found.append((label, said["version"]["state"]) if states else label)
    return found


def lines(home, *words):
    done = run(home, *words)
    need(done.returncode == 0, (home, words, done.stderr))
    return [json.loads(line) for line in done.stdout.splitlines()]


def recover(new, owner, guardians, wake_guardians=lambda homes: each(wake, homes)):
    links.phones(new)
    asked = k(new, "recover", k(guardians[0], "link", owner)["link"])
    for g in guardians:
        k(g, "requests", asked["request"]), k(g, "approve", asked["code"])
    for _ in range(12):
        wake_guardians(guardians), wake(new)
        if k(new, "status")["own"]["phase"] == "active":
            return
    need(False, "the recovery ends")


def verdict(is_right):
    print("held" if is_right else "THE BUG SHOWS")
    sys.exit(0 if is_right else 1)


def devices(home):
    return sorted(
        it["name"] for it in k(home, "status")["own"]["members"] if it["role"] == "device"
    )
