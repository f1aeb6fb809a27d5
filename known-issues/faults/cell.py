"""A service of cells on this machine, made as docs/cells.md says.
Phones come from links.py. A relay is named by its site and its cell, as in `a0`."""

import json
import os
import re
import shutil
import signal
import subprocess
import time

import links
from links import D, K, need
from ports import free_port

SITES, GUARDIANS = "abc", ("g1", "g2", "g3", "g4", "g5")
running, listens, addresses, own_settings = {}, {}, {}, {}


def init(cells=1, settings="", folder="service"):
    """Describes a service, runs `init`, and copies each relay's folder to its machine."""
    names = [f"{site}{cell}" for cell in range(cells) for site in SITES]
    os.mkdir(f"{D}/{folder}")
    describe(names, settings, folder)
    key = links.k("operator", "service", "init", "--config", f"{D}/{folder}/service.toml")["key"]
    links.contacts[:] = [f"{key}@{'+'.join(listens[name] for name in names)}"]
    for name in names:
        deploy(name, folder)
    return names


def describe(names, settings="", folder="service"):
    """Writes `service.toml`. A replacement's name goes on after the cell, as in `a0x`."""
    lines = []
    for name in names:
        listens.setdefault(name, f"127.0.0.1:{free_port()}")
        addresses.setdefault(name, f"127.0.0.1:{free_port()}")
        lines.append(
            f'{{ name = "{name}", site = "{name[0]}", cell = {name[1]}, address = "{addresses[name]}", '
            f'settings = {{ listen = "{listens[name]}"{own_settings.get(name, "")} }} }},'
        )
    with open(f"{D}/{folder}/service.toml", "w") as file:
        relays = "\n".join(lines)
        file.write(f"sites = {list(SITES)}\nrelays = [\n{relays}\n]\n[settings]\n{settings}\n")


def service(*words):
    return links.run("operator", "service", *words, "--config", f"{D}/service/service.toml")


def change(names, *words, settings=""):
    """Makes these the service's relays, and starts the new ones."""
    describe(names, settings)
    done = service("init", *words)
    need(done.returncode == 0, done.stderr)
    for name in (it for it in names if it not in running):
        deploy(name)
        start(name)


def partition_of(journal):
    return int(journal[:4], 16) >> 6


def stage_on(name):
    with open(f"{D}/{name}/layout.toml") as file:
        return "".join(re.findall(r'stage = "(\w+)"', file.read()))


def move_until(stage, *words, on="a0"):
    """Kills `service move` once a relay has synced that stage, and says whether it has stayed there."""
    config = f"{D}/service/service.toml"
    command = links.spawn(K, "service", "move", *words, "--config", config)
    while stage_on(on) != stage and command.poll() is None:
        time.sleep(0.001)
    command.kill(), command.wait()
    time.sleep(0.5)
    return stage_on(on) == stage


def deploy(name, folder="service"):
    """Gives a relay a fresh machine, with its folder as `init` has left it."""
    shutil.rmtree(f"{D}/{name}", ignore_errors=True)
    shutil.copytree(f"{D}/{folder}/{name}", f"{D}/{name}")


def try_start(name, *prefix):
    """Whether it runs."""
    with open(f"{D}/{name}.log", "a") as errors:
        command = (*prefix, K, "relay", "--config", f"{D}/{name}/relay.toml")
        running[name] = links.spawn(*command, stdout=subprocess.PIPE, stderr=errors)
    return bool(running[name].stdout.readline())


def start(*names):
    for name in names:
        need(try_start(name), log(name))


def kill(*names):
    for name in names:
        running[name].kill(), running[name].wait()


def freeze(*names):
    for name in names:
        running[name].send_signal(signal.SIGSTOP)


def thaw(*names):
    for name in names:
        running[name].send_signal(signal.SIGCONT)


def log(name):
    with open(f"{D}/{name}.log") as file:
        return file.read()


def status():
    """What each relay says of itself, or `None`."""
    done = links.run("operator", "service", "status", "--config", f"{D}/service/service.toml")
    return {it["name"]: it["status"] for it in json.loads(done.stdout)["relays"]}


def summary():
    command = [K, "service", "status", "--config", f"{D}/service/service.toml"]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def becomes(is_true, seconds=30):
    deadline = time.monotonic() + seconds
    while not is_true():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def becomes_whole(seconds=30):
    return becomes(lambda: all(" is whole" in it for it in verdicts()), seconds)


def verdicts():
    return [line for line in summary().splitlines() if line.startswith("Cell ")] or ["none"]


def found_family(owner="ann", device="tablet", guardians=GUARDIANS):
    """An owner with a second device, after all have synced."""
    links.phones(owner, device, *guardians)
    links.found(owner, list(guardians))
    links.add_device(owner, device)
    for _ in range(4):
        links.wake(owner, *guardians, device)
    need(links.wake(owner, device) == [0, 0], "the devices sync")


def dial_only(home, name):
    with open(f"{D}/{home}/phone.toml") as file:
        settings = re.sub(r"@[0-9.:+]*", f"@{listens[name]}", file.read())
    with open(f"{D}/{home}/phone.toml", "w") as file:
        file.write(settings)


def save(home, key, value=b"x"):
    """Whether the cell has confirmed it."""
    links.k(home, "put", key, "--file", "-", data=value)
    return links.wake(home) == [0]


def has(home, key):
    return links.run(home, "get", key).returncode == 0
