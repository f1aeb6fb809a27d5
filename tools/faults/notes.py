"""Keeps the hosts' logs of notes, which say what was acknowledged, out of the faults' reach.

They are the audit's memory and no part of a phone. Whatever they lost would go unchecked.
"""

import shutil
from pathlib import Path

from .machine import Machine
from .plan import HOSTS


def keep_safe(fleet: list[Machine]) -> None:
    """Before the first start, links each host's own log and its copies into its output folder."""
    for host in (fleet[index] for index in HOSTS):
        host.data.mkdir()
        host.out.mkdir(parents=True)
        for author in HOSTS:
            target = log(host, author)
            (host.data / target.name).symlink_to(target.absolute())


def catch_up(stopped: Machine, destroyed: list[Machine]) -> None:
    """Gives a stopped host the last notes of the destroyed, which a partition may have held up."""
    if stopped.index in HOSTS:
        for author in (machine for machine in destroyed if machine.index in HOSTS):
            shutil.copyfile(log(author, author.index), log(stopped, author.index))


def log(host: Machine, author: int) -> Path:
    return host.out / f"notes-{HOSTS.index(author)}"
