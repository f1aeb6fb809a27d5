#!/usr/bin/env python3
"""A relay that only forwards must not be able to write to a cell's relay as its twin, and so stop phones' pushes."""

import json
import os
import sys
import time
import tomllib

import cell
import links
import pushing
from links import CONTROL, D, k, need
from ports import free_port
from stranger import Link, varint

TRUNK, STATUS, OPEN, FRAME, COURIER, CLAIM = 1, 2, 0, 1, 2, 6
names, rows = ["a0", "b0", "c0"], []
for name in [*names, "front"]:
    cell.listens[name] = f"127.0.0.1:{free_port()}"
    place = 'site = "a"' if name == "front" else f'site = "{name[0]}", cell = 0'
    settings = f'settings = {{ listen = "{cell.listens[name]}" }}'
    rows.append(f'{{ name = "{name}", {place}, address = "127.0.0.1:{free_port()}", {settings} }},')
os.mkdir(f"{D}/service")
with open(f"{D}/service/service.toml", "w") as file:
    file.write('sites = ["a", "b", "c"]\nrelays = [\n' + "\n".join(rows) + "\n]\n")
    file.write(
        f'[settings.urgent_mail]\nurl = "{pushing.URL}/hook"\nperiod_s = 30\nphone_gap_s = 1\n'
    )
links.contacts[:] = [f"{json.loads(cell.service('init').stdout)['key']}@{cell.listens['a0']}"]
(
    [cell.deploy(it) for it in [*names, "front"]],
    cell.start(*names),
    need(cell.becomes_whole(), "a whole cell"),
)
cell.found_family()
guardians = [k(it, "status")["phone"] for it in cell.GUARDIANS]

# All that follows is in the forwarder's folder. No phone dials it.
with open(f"{D}/front/layout.toml", "rb") as file:
    posts = {it["name"]: it for it in tomllib.load(file)["plan"]["relays"]}
key = lambda text: b"\x20" + bytes.fromhex(text)


def dial(name, key_file, *frames):
    link = Link(
        f"{posts[name]['key']}@{posts[name]['address']}",
        bytes.fromhex(open(f"{D}/front/{key_file}").read()),
    )
    link.write(b"".join(varint(len(it) << 3 | 2) + it for it in frames))
    return link, link.next_frame()


layout = dial("a0", "service.key", bytes([1, STATUS, 1]) + key("00" * 32))[1][2:]
claims = b"".join(
    bytes([CLAIM]) + key(it) + bytes([number]) + varint(10**12)
    for it in guardians
    for number in (1, 2)
)
for name, twin in zip(names, names[1:] + names):
    # As the control, it gives its own key.
    leg, writer = (
        posts[name]["key"] > posts["front"]["key"],
        posts["front" if CONTROL else twin]["key"],
    )
    letter = (
        bytes([OPEN, leg, COURIER])
        + key(writer)
        + bytes([FRAME, leg])
        + varint(len(claims))
        + claims
    )
    link, _ = dial(name, "own.key", bytes([1, TRUNK]) + layout, letter)
    time.sleep(0.5), link.close()

# By then the twins have their own legs back.
time.sleep(12), pushing.seen.clear(), need(cell.save("ann", "note"), "a save")
woken = lambda: {it[1] for it in pushing.seen if it[1] in guardians}
cell.becomes(woken, 70)
print(f"Guardians that were pushed within 70 s, which is over two periods: {len(woken())}")
sys.exit(int(not woken()))
