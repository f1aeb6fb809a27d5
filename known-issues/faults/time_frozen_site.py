"""Times what a frozen relay costs phones that are online. Give it the `kinfold` program. Needs `ss`."""

import subprocess
import time

import cell
import links
from links import D, K, need

PHONES = ("ann", *cell.GUARDIANS)
serving: dict[str, subprocess.Popen[bytes]] = {}


def relays_of(home: str) -> list[str]:
    lines = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
    own = [it.split()[3] for it in lines.splitlines() if f"pid={serving[home].pid}," in it]
    return [name for name, address in cell.listens.items() if address in own]


def stop(home: str) -> None:
    if child := serving.pop(home, None):
        child.terminate()
        child.wait()


def serve(home: str, is_on_a0: bool) -> None:
    """Starts the phone again until it has picked such a relay."""
    relays: list[str] = []
    while not relays or (relays == ["a0"]) != is_on_a0:
        stop(home)
        serving[home] = links.spawn(K, "--home", f"{D}/{home}", "serve")
        while not (relays := relays_of(home)):
            time.sleep(0.01)


def report(what: str, start: float) -> None:
    print(f"{what}: {time.monotonic() - start:.2f} s", flush=True)
    cell.thaw("a0")
    need(cell.becomes_whole(), "a whole cell")


def time_put(guardians: int, rest_s: float, value: bytes = b"x") -> None:
    """The owner and so many guardians are on the relay that freezes, that long after her last save."""
    for number, home in enumerate(PHONES):
        serve(home, number <= guardians)
    links.k("ann", "put", "before", "--file", "-", "--wait", data=value)
    time.sleep(rest_s)
    cell.freeze("a0")
    start = time.monotonic()
    links.k("ann", "put", "after", "x", "--wait")
    report(f"{guardians} guardians, {rest_s} s after {len(value)} bytes", start)


def time_lone_save(freeze_s: float) -> None:
    """No guardian is online, and the relay freezes so long after a save."""
    for home in PHONES:
        stop(home)
    serve("ann", True)
    time.sleep(20)
    links.k("ann", "put", "after", "x")
    start = time.monotonic()
    time.sleep(freeze_s)
    cell.freeze("a0")
    while relays_of("ann") in ([], ["a0"]):
        time.sleep(0.02)
    report(f"leaving a relay that freezes {freeze_s} s after a save", start)


cell.start(*cell.init())
need(cell.becomes_whole(), "a whole cell")
links.phones(*PHONES)
links.found("ann", list(cell.GUARDIANS))
time_put(0, 0)
for seconds in (0, 0.5, 1, 2, 4, 8):
    time_put(3, seconds)
time_put(0, 0, bytes(range(256)) * 8_000)
time_lone_save(0.8)
