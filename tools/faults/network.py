"""A bridge, and a network namespace for each machine. It loses packets and tells nobody.

Nothing uses ARP, so no machine learns that another is away. A partition gives senders a wrong
hardware address, which leads to a dead end that counts what arrives.
"""

import itertools
import subprocess
from collections.abc import Iterable
from pathlib import Path


def address(index: int) -> str:
    return f"10.0.0.{index + 1}"


class Network:
    """It must be made in a network namespace and a /run that are this process's own."""

    def __init__(self, machines: int) -> None:
        self.machines = range(machines)
        self.names = (f"machine{number}" for number in itertools.count())
        self.namespaces = [next(self.names) for _ in self.machines]
        self.plugged: set[int] = set()
        self.blocked: set[tuple[int, int]] = set()
        ip(["link add name bridge0 up type bridge"])
        for index in self.machines:
            wire, sink = f"wire{index}", f"sink{index}"
            far_end = f"eth0 address {hardware_address(index)} netns {self.namespaces[index]}"
            ip(
                [
                    f"netns add {self.namespaces[index]}",
                    f"link add name {wire} up master bridge0 type veth peer name {far_end}",
                    f"link add name {sink} master bridge0 type veth peer name end{index}",
                    f"link set {sink} type bridge_slave flood off mcast_flood off",
                    f"link set {sink} addrgenmode none",
                    f"link set {sink} up",
                    f"link set end{index} up",
                ]
            )
            route = [hardware_address(index, lost=True), "dev", sink, "master", "static"]
            subprocess.run(["bridge", "fdb", "add", *route], check=True)

    def enter(self, index: int) -> list[str]:
        """What to put before a command. `ip netns exec` would hold on to the others' disks."""
        return ["nsenter", f"--net=/run/netns/{self.namespaces[index]}"]

    def plug(self, index: int) -> None:
        self.plugged.add(index)
        up = [f"address add {address(index)}/24 dev eth0", "link set lo up"]
        ip([*up, *self.neighbours(index), "link set eth0 up"], inside=self.namespaces[index])

    def unplug(self, index: int) -> None:
        """Moves a machine's end of its wire to a new namespace, which knows of no connection."""
        self.plugged.remove(index)
        old, new = self.namespaces[index], next(self.names)
        ip([f"netns add {new}"])
        ip([f"link set eth0 netns {new}"], inside=old)
        ip([f"netns delete {old}"])
        self.namespaces[index] = new

    def block(self, pairs: Iterable[tuple[int, int]]) -> None:
        """From now on loses what the first of each pair sends to the second, and nothing else."""
        self.blocked = set(pairs)
        for index in self.plugged:
            ip(self.neighbours(index), inside=self.namespaces[index])

    def lost_packets(self) -> list[int]:
        """How many packets for each machine have been lost to partitions."""
        lines = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines())
        columns = {name.strip(): numbers.split() for name, _, numbers in lines}
        return [int(columns[f"sink{index}"][9]) for index in self.machines]

    def neighbours(self, index: int) -> list[str]:
        return [
            f"neighbour replace {address(other)} dev eth0 nud permanent"
            f" lladdr {hardware_address(other, lost=(index, other) in self.blocked)}"
            for other in self.machines
            if other != index
        ]


def hardware_address(index: int, lost: bool = False) -> str:
    return f"02:00:00:00:{lost:02x}:{index:02x}"


def ip(commands: list[str], inside: str | None = None) -> None:
    where = [] if inside is None else ["-n", inside]
    subprocess.run(["ip", *where, "-batch", "-"], input="\n".join(commands), text=True, check=True)
