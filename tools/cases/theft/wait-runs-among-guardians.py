#!/usr/bin/env python3
# A recovery's wait does not run while only guardians hold the request, and the owner syncs with mailboxes that lack it.
import select
import socket

from links import *
from ports import free_port

G, WAIT_S = ["bob", "cy", "di", "ed", "flo"], 15
FOOLED, allowed = G[:3], set()


def carry(near):
    """The proxy of the network that the three guardians share. It connects only to the `allowed` ports on loopback."""
    try:
        port = int(near.recv(4096).split()[1].rsplit(b":", 1)[1])
        with socket.create_connection(("127.0.0.1", port)) if port in allowed else near as far:
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while far is not near and (
                data := (end := select.select([near, far], [], [])[0][0]).recv(65536)
            ):
                (far if end is near else near).sendall(data)
    except (OSError, IndexError):
        pass
    near.close()


def accept():
    while True:
        threading.Thread(target=carry, args=[proxy.accept()[0]], daemon=True).start()


proxy = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=accept, daemon=True).start()
start_relays(proxied=False), phones("ann", "thief", *G[3:])
relay_ports, bobs_port = {int(it.rsplit(":", 1)[1]) for it in contacts}, free_port()
allowed |= relay_ports | {bobs_port}
for g in FOOLED:
    listen = ["--listen", f"127.0.0.1:{bobs_port}"] * (g == "bob")
    k(
        g,
        "init",
        g,
        "--proxy",
        f"http://127.0.0.1:{proxy.getsockname()[1]}",
        *listen,
        *[w for it in contacts for w in ("--relay", it)],
    )
k("ann", "create")
invitation = k("ann", "invite", "guardian")["invitation"]
for g in G:
    k("ann", "admit", k(g, "accept", invitation)["acceptance"])
(
    k("ann", "found", "--recovery-wait", f"{WAIT_S}s"),
    k("ann", "put", "secret", "for Ann only"),
    wake(*["ann", *G] * 3),
)
need(state("ann", "secret") == "acknowledged", "the save")

allowed -= relay_ports  # Their network shuts the relays out.
if CONTROL:  # The trigger: the other two still reach Bob's machine, which is always on.
    allowed.remove(bobs_port)
asked = k("thief", "recover", k("bob", "link", "ann")["link"])
for g in FOOLED:
    k(g, "requests", asked["request"]), k(g, "approve", asked["code"])
spawn(K, "--home", f"{D}/bob", "serve", stdout=subprocess.PIPE).stdout.readline()
began, syncs = time.time(), 0
while time.time() < began + 2 * WAIT_S:
    each(lambda g: run(g, "sync", "--at-most", "3s"), FOOLED)
    need(wake("ann") == [0], "Ann's sync")
    if k("ann", "requests")["requests"]:
        print("Ann has seen the request"), sys.exit(0)
    syncs += 1
    time.sleep(0.5)
allowed |= relay_ports
mended = time.time()
wake(*FOOLED * 4, *["thief", *FOOLED] * 2, "thief")
shown_s, has_read = time.time() - mended, run("thief", "get", "secret").returncode == 0
need(shown_s < WAIT_S, "this machine is too slow")
print(
    f"Ann caught up {syncs} times and saw no request. A mailbox had it for {shown_s:.1f} s of a wait of {WAIT_S} s. The thief reads: {has_read}"
)
sys.exit(int(has_read))
