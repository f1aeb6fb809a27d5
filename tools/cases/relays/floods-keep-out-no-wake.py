#!/usr/bin/env python3
"""While strangers and a member send their worst, relays stay within their documented memory, and other people's saves arrive."""

import os
import sys
import threading
import time
from collections.abc import Callable

import cell
import links
from links import CONTROL, need, peak_mib
from member import QUESTION, G, found_with_notes
from stranger import FILLED, FOR, SEEK, Link, message, varint

# The cache, 64 MiB of large frames, the budget of 256, 192 for sockets, 256 for other relays, and the connections.
MOST_MIB = 900
LINKS_OF_A_KIND, SAVES = int(os.environ.get("LINKS", "4")), int(os.environ.get("SAVES", "3"))
SETTINGS = f"cache_bytes = {64 << 20}\nlimits.window_bytes = {64 << 20}\n"
FORGOTTEN, OUTDATED = 19, 20


def unknown(count: int, about_each: bytes) -> bytes:
    return b"".join(message(FOR, b"\x20" + os.urandom(32)) + about_each for _ in range(count))


def send(contact: str, secret: bytes | None, body: bytes, stop: threading.Event) -> None:
    """Sends the frame again and again, on a new link whenever one is ended. It confirms nothing."""

    def drain(link: Link) -> None:
        try:
            while link.socket.recv(1 << 16):
                pass
        except OSError:
            pass
        link.close()

    while not stop.is_set():
        try:
            link = Link(contact, secret)
            threading.Thread(target=drain, args=[link], daemon=True).start()
            while not stop.wait(0.05):
                link.send(body)
        except OSError:
            time.sleep(0.1)


def withstands(prefix: str, peaks: Callable[[], list[int]]) -> bool:
    member, other, contact = f"{prefix}-member", f"{prefix}-other", links.contacts[0].split("+")[0]
    G[:] = [f"{prefix}-g{index}" for index in range(5)]
    links.phones(member, other, *G)
    secret, journal = found_with_notes(member)
    links.found(other, G)
    bodies = [
        (None, unknown(1, message(FILLED, b"\1") * 8190)),
        (None, unknown(2000, QUESTION)),
        (None, unknown(1, b"") + unknown(1, message(FORGOTTEN, varint(0)) * 8000)),
        (None, message(SEEK, b"\x20" + bytes(32)) * 8190),
        (secret, journal + QUESTION * 8190),
        (secret, (journal + QUESTION) * 4000),
        (secret, (journal + message(OUTDATED, varint(0))) * 4000),
    ]
    stop = threading.Event()
    for key, body in [] if CONTROL else bodies * LINKS_OF_A_KIND:
        threading.Thread(target=send, args=[contact, key, body, stop], daemon=True).start()
    codes, began = [], time.monotonic()
    for index in range(SAVES):
        time.sleep(1)
        links.k(other, "put", f"note{index}", "--file", "-", data=os.urandom(200_000))
        codes.append(links.run(other, "sync", "--at-most", "60s").returncode)
    stop.set()
    print(
        f"{prefix}: wakes exit with {codes} in {time.monotonic() - began:.0f} s. The relays' peaks are {peaks()} MiB."
    )
    return not any(codes) and max(peaks()) < MOST_MIB


links.start_relays(1, SETTINGS, proxied=False)
alone = withstands("lone", lambda: [peak_mib(links.relays[0])])
links.relay_down(0)
cell.start(*cell.init(1, SETTINGS)), need(cell.becomes_whole(), "a whole cell")
in_cell = withstands("cell", lambda: [peak_mib(it) for it in cell.running.values()])
sys.exit(int(not (alone and in_cell)))
