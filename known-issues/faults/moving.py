"""Set-up that the cases about moves share."""

import shutil

import cell
from cell import (
    becomes,
    becomes_whole,
    found_family,
    init,
    journal_of,
    kill,
    partition_of,
    start,
    status,
    summary,
)
from links import D, need, state, wake


def whole():
    need(becomes_whole(), summary())


def must(*words):
    done = cell.service(*words)
    need(done.returncode == 0, (words, done.stderr))


def two_cells():
    """Returns the words of a move of Ann's partition, and the relays of its former and its new cell."""
    names = init(cells=2)
    start(*names), whole(), found_family()
    partition = partition_of(journal_of("ann"))
    former, new = (names[:3], names[3:]) if partition < 512 else (names[3:], names[:3])
    return (str(partition), "--to", new[0][1]), former, new


def stop_move_at(stages, move, former):
    """Kills the command at one of these stages. If it was too quick for that, it is moved back and run again."""
    for _ in range(20):
        cell.move_until(stages[0], *move)
        if {cell.stage_on(name) for name in cell.running} in [{stage} for stage in stages]:
            return
        must("move", move[0], "--to", former[0][1]), whole()
    need(False, "the command is killed in time")


def await_arrival(relays, word):
    arrivals = lambda: [status()[name]["cell"]["arrival"] for name in relays]
    need(becomes(lambda: arrivals() == [word] * len(relays)), arrivals())


def acknowledge(key):
    need(cell.save("ann", key), "the save is confirmed")
    wake(*cell.GUARDIANS, "ann")
    need(state("ann", key) == "acknowledged", state("ann", key))


def empty_disks(*names):
    kill(*names)
    for name in names:
        shutil.rmtree(f"{D}/{name}/data")
    start(*names)


def judge(key):
    """The tablet may fail to catch up, or have the save."""
    code, has = wake("tablet")[0], cell.has("tablet", key)
    print(f"The tablet's sync exits with {code}. It has the acknowledged save: {has}")
    return int(code == 0 and not has)
