"""One relay that pushes to a mock of APNs, and a family whose guardians sleep. The relay's wall clock can be put ahead."""

import os
import subprocess
import time

import links
from links import D, k, need
from ports import free_port

G, PORT = ["g1", "g2", "g3", "g4", "g5"], free_port()
SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *t) {
  int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, t);
  if (!result && id == CLOCK_REALTIME && !access(getenv("LATER"), F_OK)) t->tv_sec += 41 * 60;
  return result;
}
"""


def install(url, key_id):
    """Writes a new key and its id, as docs/pushes.md says."""
    curve = ["-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]
    subprocess.run(["openssl", "genpkey", *curve, "-out", f"{D}/r0/key.p8"], check=True)
    with open(f"{D}/r0/relay.toml", "w") as file:
        file.write(
            f'listen = "127.0.0.1:{PORT}"\n[urgent_mail]\npushes = 60\nperiod_s = 120\nphone_gap_s = 1\n'
            f'[urgent_mail.apns]\nkey_file = "key.p8"\nkey_id = "{key_id}"\nteam_id = "TEAM000001"\n'
            f'topic = "org.example.notes"\nurl = "{url}"\n'
        )


def start(apns, key_id):
    os.mkdir(f"{D}/r0"), install(apns.url, key_id)
    built = subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", f"{D}/later.so", "-xc", "-", "-ldl"],
        input=SHIM.encode(),
        check=False,
    )
    need(built.returncode == 0, "cc")
    links.contacts.append(links.relay_up(0, "env", f"LD_PRELOAD={D}/later.so", f"LATER={D}/later"))
    links.phones("ann", *G), links.found("ann", G)
    for index, home in enumerate(G):
        k(home, "push-token", "set", "apns:" + f"0{index}" * 32), links.wake(home)
    k("ann", "put", "note", "first"), links.wake("ann")
    need(becomes(lambda: any(it[2] == 200 for it in apns.seen)), "a first push")


def pass_41_minutes():
    open(f"{D}/later", "w").close()


def becomes(is_true, seconds=40):
    deadline = time.monotonic() + seconds
    while not is_true() and time.monotonic() < deadline:
        time.sleep(0.1)
    return is_true()


def refusals():
    links.wake(*G)
    return [it["refusal"] for home in G for it in k(home, "push-token")["relays"]]
