"""Set-up for the cases about operating cells. Import it first: it moves the case into a network and mounts of its own."""

import os
import sys

if os.environ.get("OUTER_NET") in (None, os.readlink("/proc/self/ns/net")):
    env = os.environ | {"OUTER_NET": os.readlink("/proc/self/ns/net")}
    if os.system("unshare --net --mount true"):
        print("set-up failed: it needs root and `unshare`"), sys.exit(2)
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], env)
os.system("ip link set lo up")

import atexit
import json
import shutil
import subprocess
import traceback

import cell
import links
from links import D, K, need

SERVICE, mounts = f"{D}/service/service.toml", []
sys.excepthook = lambda *error: (traceback.print_exception(*error), need(False, "an exception"))


@atexit.register
def unmount():
    for folder in reversed(mounts):
        subprocess.run(["umount", "--lazy", folder], check=False)


def small_disk(name, options):
    """Gives a relay a disk of its own for its data folder."""
    folder = f"{D}/{name}/data"
    os.makedirs(folder, exist_ok=True)
    need(os.system(f"mount -t tmpfs -o {options} none {folder}") == 0, "a small disk")
    mounts.append(folder)


def fill_disk(name):
    """Another program takes all the room that is left."""
    with open(f"{D}/{name}/data/other", "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(4096))
        except OSError:
            pass


def etc(name, text):
    is_new = not os.path.exists(f"{D}/{name}")
    with open(f"{D}/{name}", "w") as file:
        file.write(text)
    need(
        not is_new or os.system(f"mount --bind {D}/{name} /etc/{name}") == 0,
        f"a private /etc/{name}",
    )


def stop(name):
    cell.running[name].terminate(), cell.running[name].wait()


def operate(*words, seconds=60):
    """The exit code of `kinfold service ...`, or `None` if it had to be killed, and all that it printed."""
    command = [K, "service", *words, "--config", SERVICE]
    child = links.spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        said = child.communicate(timeout=seconds)[0]
        return child.returncode, said
    except subprocess.TimeoutExpired:
        child.kill()
        return None, child.communicate()[0]


def report():
    return json.loads(cell.service("status").stdout)


def saves(home, key, seconds=15):
    """Whether a small save is confirmed within one wake."""
    links.k(home, "put", key, "x")
    done = links.run(home, "sync", "--at-most", f"{seconds}s")
    print(f"{home} saves {key}: exit {done.returncode}", done.stderr.decode().strip())
    return done.returncode == 0


def cell_of(home):
    """The partition of a phone's journal, and its cell in a new service of two."""
    partition = cell.partition_of(cell.journal_of(home))
    return partition, partition // 512


def make_anew(names, settings=""):
    """Loses all relays, and makes the service again from its key, as docs/cells.md says. It starts no relay."""
    cell.kill(*cell.running)
    os.rename(f"{D}/service", f"{D}/lost"), os.mkdir(f"{D}/service")
    shutil.copy(f"{D}/lost/service.key", f"{D}/service")
    cell.describe(names, settings)
    need(cell.service("init").returncode == 0, "init")
    for name in names:
        cell.deploy(name)
