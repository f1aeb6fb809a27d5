"""A thief who gives the relays and the guardians different data. His phones run the unchanged program."""

import cell
from links import *

QUOTA = 2 << 20
LIMITS = f"[limits]\njournal_bytes_max = {QUOTA}\n"
THIEF = ["ann", *(f"t{i}" for i in range(1, 8))]
HUB = "t1"


def phase(home):
    return k(home, "status")["own"]["phase"]


def sync(home, seconds=20):
    return run(home, "sync", "--at-most", f"{seconds}s").returncode


def set_up(guardians):
    """Ann has one acknowledged note. Her only phone is then stolen, and the thief adds seven of his own."""
    for home in (*THIEF, *guardians, "new"):
        listen = ["--listen", f"127.0.0.1:{free_port()}"] if home == HUB else []
        k(home, "init", home, *[word for it in contacts for word in ("--relay", it)], *listen)
        with open(f"{D}/{home}/phone.toml", "a") as file:
            file.write(LIMITS)
    found("ann", guardians)
    k("ann", "put", "note", "precious"), wake("ann", *guardians, "ann")
    need(state("ann", "note") == "acknowledged", "the note")
    online = [spawn(K, "--home", f"{D}/{it}", "serve") for it in ("ann", *guardians)]
    for home in THIEF[1:]:
        add_device("ann", home)
    need(run("ann", "operations", "wait", "7", "--timeout", "60s").returncode == 0, "the additions")
    for child in online:
        child.terminate(), child.wait()
    each(sync, THIEF), each(sync, guardians), each(sync, THIEF)
    need(all(phase(it) == "active" for it in THIEF), "the thief's phones")
    for home in THIEF:
        with open(f"{D}/{home}/phone.toml") as file:
            settings = file.read().replace(f"= {QUOTA}", f"= {QUOTA * 100}")
        with open(f"{D}/{home}/phone.toml", "w") as file:
            file.write(settings)
        shutil.copytree(f"{D}/{home}/data", f"{D}/{home}.data")


def put_back():
    for home in THIEF:
        shutil.rmtree(f"{D}/{home}/data"), shutil.copytree(f"{D}/{home}.data", f"{D}/{home}/data")


def save_much():
    each(lambda it: k(it, "put", it, "--file", "-", data=os.urandom(QUOTA * 11 // 10)), THIEF)


def hub_has_all():
    return k(HUB, "status")["own"]["bytes"] > 8.7 * QUOTA


def fill_relays():
    """The thief's phones save 9 quotas through the relays, while the guardians sleep."""
    save_much(), need(cell.becomes(lambda: each(sync, THIEF) and hub_has_all()), "the relays' fill")


def fill(taker):
    """The thief's phones start from their old data folders and save 9 quotas, which `taker` then fetches."""
    put_back()
    hub = spawn(K, "--home", f"{D}/{HUB}", "serve", "--metered")
    others = [it for it in THIEF if it != HUB]
    need(
        cell.becomes(
            lambda: (
                each(lambda it: sync(it, 2), others) and all(phase(it) == "active" for it in THIEF)
            )
        ),
        "the hub",
    )
    save_much()
    hub.terminate(), hub.wait()
    hub = spawn(K, "--home", f"{D}/{HUB}", "serve")
    need(cell.becomes(lambda: each(sync, others) and hub_has_all()), "the hub's fill")
    taker()
    hub.terminate(), hub.wait()


def fetch(home):
    """No relay answers, so the guardian dials the only phone that listens."""
    has_all = lambda: sync(home) is not None and k(home, "status")["held"][0]["bytes"] > 8 * QUOTA
    need(cell.becomes(has_all), f"{home}'s fill")


def fill_guardians(guardians, differently):
    for group in [[it] for it in guardians] if differently else [guardians]:
        fill(lambda group=group: each(fetch, group))


def recovers(guardians, seconds=40):
    """All guardians say yes and stay online. Ends when the recovery is done, or has not moved for that long."""
    asked = k("new", "recover", k(guardians[0], "link", "ann")["link"])
    for home in guardians:
        k(home, "requests", asked["request"]), k(home, "approve", asked["code"])
    for home in (*guardians, "new"):
        spawn(K, "--home", f"{D}/{home}", "serve")
    last, since = None, time.monotonic()
    while (now := k("new", "recover"))["state"] != "done" and time.monotonic() < since + seconds:
        if now != last:
            last, since = now, time.monotonic()
        time.sleep(0.5)
    quotas = lambda count: f"{count / QUOTA:.1f}"
    print(
        f"The recovery is {now['state']}. The new phone has {quotas(k('new', 'status')['own']['bytes'])} quotas."
    )
    print("The guardians have", *[quotas(k(it, "status")["held"][0]["bytes"]) for it in guardians])
    print("The note:", state("new", "note"))
    return now["state"] == "done" and state("new", "note") == "acknowledged"
