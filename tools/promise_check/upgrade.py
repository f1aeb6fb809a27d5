"""Updates real homes and a relay in place, from one program to another, amid open work.

    python3 -m tools.promise_check.upgrade OLD_PROGRAM NEW_PROGRAM

Everything must show as before, the pending saves must be acknowledged, the open rotation must
finish, and three guardians must restore every value. The folder of a failed run is kept.
"""

import argparse
import random
import shutil
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path
from typing import Any

from .nodes import Phone, World, until
from .owner import Owner

SIZES = (0, 100, 40_000, 70_000, 3 << 20)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    arguments = parser.parse_args()
    for program in (arguments.old, arguments.new):
        if not program.is_file():
            parser.error(f"{program} is missing")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="upgrade-"))
    print(f"running in {folder}", flush=True)
    world = World(str(arguments.old.resolve()), folder, is_narrow=False)
    try:
        owner = begin(world)
        carry_on(owner, str(arguments.new.resolve()))
    finally:
        world.close()
    shutil.rmtree(folder)
    print("passed")
    return 0


def begin(world: World) -> Owner:
    """Several epochs, and then two saves and a rotation that have reached only two guardians."""
    world.add_relays(1)
    owner = Owner(world, "owner", [world.add_phone(f"guardian-{n}") for n in range(6)], seed=1)
    owner.found()
    draw = random.Random(1)
    changes = (owner.rotate, owner.swap_device, owner.swap_guardian, owner.compact, owner.rotate)
    for size, change in zip(SIZES, changes):
        for device, key in ((owner.lead, f"value/{size}"), (owner.devices[1], "overwritten")):
            require(
                device.call("put", key, "--wait", value=draw.randbytes(size)), f"a save of {key}"
            )
        change()
    guardians = guardians_of(owner)
    for guardian in guardians:
        until(f"{guardian.name} holds everything", partial(owner.is_held_by, guardian))
    for phone in world.phones:
        phone.kill()
    for size in (100, 200_000):
        require(owner.lead.call("put", f"pending/{size}", value=draw.randbytes(size)), "a save")
    owner.lead.insist("rotate")
    for phone in (owner.lead, *guardians[:2], owner.lead):
        phone.insist("sync")
    require(owner.lead.insist("status")["own"]["pending_facts"], "pending saves")
    require(operations(owner.lead)[-1] == "proposed", "an open rotation")
    return owner


def carry_on(owner: Owner, program: str) -> None:
    world, guardians = owner.world, guardians_of(owner)
    members = (*owner.devices, *guardians)
    before, values = [shown(phone) for phone in members], values_of(owner.lead)
    world.relays[0].kill()
    world.binary = program
    for phone, expected in zip(members, before):
        require(shown(phone) == expected, f"{phone.name} to show what it did: {expected}")
    for node in (*world.relays, *world.phones):
        node.start()
    owner.lead.insist("wait")
    until("the rotation is done", lambda: operations(owner.lead)[-1] == "done")
    until(
        "both devices show every value as settled",
        lambda: all(values_of(device, "--settled") == values for device in owner.devices),
    )
    for guardian in guardians:
        until(f"{guardian.name} holds everything", partial(owner.is_held_by, guardian))

    for phone in world.phones:
        if phone not in guardians[2:]:
            phone.destroy()
    with world.relays[0].stopped():
        shutil.rmtree(world.relays[0].home / "data")
    owner.race(guardians[2:])
    require(values_of(owner.lead, "--settled") == values, "the recovery to restore every value")


def guardians_of(owner: Owner) -> list[Phone]:
    names = {member["name"] for member in owner.lead.insist("status")["own"]["members"]}
    return [phone for phone in owner.pool if phone.name in names]


def shown(phone: Phone) -> list[Any]:
    status = phone.insist("status")
    journal = status["own"] or status["held"][0]
    parts = [journal[part] for part in ("owner", "phase", "epoch", "facts", "pending_facts")]
    parts.append([(one["name"], one["role"], one["receipted_facts"]) for one in journal["members"]])
    if status["own"]:
        parts += [values_of(phone, *scope) for scope in ((), ("--settled",), ("--history",))]
    return parts


def values_of(device: Phone, *scope: str) -> dict[str, list[str]]:
    return {
        entry["key"]: [
            device.insist("get", entry["key"], "--nth", str(nth + 1), *scope)["digest"]
            for nth in range(len(entry["versions"]))
        ]
        for entry in device.insist("list", *scope)["keys"]
    }


def operations(device: Phone) -> list[str]:
    listed = device.insist("operations")["operations"]
    return [one["state"] for one in sorted(listed, key=lambda one: one["operation"])]


def require(is_met: object, what: str) -> None:
    if not is_met:
        sys.exit(f"expected {what}")


if __name__ == "__main__":
    sys.exit(main())
