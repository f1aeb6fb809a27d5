#!/usr/bin/env python3
# Three live guardians finish a recovery through a small, wiped relay, though one is metered and another has lost its data folder.
from links import *

start_relays(1, "[limits]\ntotal_bytes_max = 4000000\n", proxied=False)
G = [f"g{i}" for i in range(5)]
LIVE, metered = G[2:], {"g3"}
phones(*G, "ann", "new"), found("ann", G)


def sync(home):
    host = home in metered and spawn(K, "--home", f"{D}/{home}", "serve", "--metered")
    host and time.sleep(0.3)
    done = run(home, "sync", "--at-most", "3s")
    host and (host.terminate(), host.wait())
    return home, [it["cause"] for it in json.loads(done.stdout.splitlines()[-1])["shortfalls"]]


rounds = lambda count, homes: [[sync(h) for h in homes] for _ in range(count)][-1]
photos = {f"photo{i}": os.urandom(800_000) for i in range(6)}
for key, value in photos.items():
    k("ann", "put", key, data=value), rounds(2, ["ann"] + G)
sync("ann"), need(k("ann", "status")["own"]["pending_facts"] == 0, "all is acknowledged")
link = k("g2", "link", "ann")["link"]
if CONTROL:
    metered.clear()  # the trigger: g3 stays metered
shutil.rmtree(f"{D}/g4/data")
relay_down(0), shutil.rmtree(f"{D}/r0/data"), relay_up(0)
rounds(2, LIVE)
request = k("new", "recover", link)
for g in LIVE:
    k(g, "requests", request["request"]), k(g, "approve", request["code"])
get = lambda key: subprocess.run([K, "--home", f"{D}/new", "get", key], capture_output=True).stdout
for _ in range(20):
    last = rounds(1, LIVE + ["new"])
    if all(get(key) == value for key, value in photos.items()):
        sys.exit(0)
print(last, k("new", "recover")["progress"])
sys.exit(1)
