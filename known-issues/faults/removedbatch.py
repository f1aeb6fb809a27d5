"""A removed tablet's pending batch moves Ann's will to `will2`, and a laptop of an earlier release edits its index."""

import subprocess

import hot
import links
from hot import G, family, put, recover, rounds, values, verdict
from links import CONTROL, D, each, k, need

SHOWN = ("a", "b", "index", "will", "will2")


def short(*homes):
    each(lambda home: links.run(home, "sync", "--at-most", "1s"), homes)


def until(is_done, step, what):
    for _ in range(30):
        if is_done():
            return
        step()
    need(False, what)


def show(what, home):
    print(what, {key: values(home, key, states=True) for key in SHOWN}, flush=True)


def leave_orphans(batch, programs, others=(("a", "A"), ("b", "B"))):
    """Some homes run these `programs`. The will and the `others` are acknowledged first. The control edits another key."""

    def run(home, *words, data=None):
        command = [programs.get(home, links.K), "--home", f"{D}/{home}", "--json", "--quiet"]
        return subprocess.run([*command, *words], input=data, capture_output=True, check=False)

    links.run = hot.run = run
    family("ann", "laptop", "tablet", "desk")
    for key, value in (("will", "precious"), *others):
        put("ann", key, value)
    rounds("ann", "laptop", "tablet", "desk", count=2)
    need(values("ann", "will", states=True) == [("precious", "acknowledged")], "the value")
    k("tablet", "apply", *batch.split())
    # The laptop gets the batch through a relay which has missed the removal.
    links.relay_down(1), k("ann", "devices", "remove", "tablet")
    until(
        lambda: k("ann", "operations")["operations"][-1]["state"] == "done",
        lambda: (short("ann"), short(*G), short("ann")),
        "the removal",
    )
    links.relay_up(1), links.relay_down(0)
    until(
        lambda: links.state("laptop", "index") == "pending",
        lambda: (short("tablet"), short("laptop")),
        "the batch",
    )
    put("laptop", "other" if CONTROL else "index", "edit")
    links.relay_up(0)
    rounds("ann", count=2)
    show("before:", "ann")
    settled = [(value, "acknowledged") for key, value in others if key == "will2"]
    shown = [it for it in values("ann", "will2", states=True) if it not in settled]
    need(shown == [("precious", "orphaned")], "the orphans")


def discard():
    k("ann", "orphans", "--discard", "will2")


def delete_or_discard():
    deleted = links.run("ann", "delete", "will2")
    if deleted.returncode:
        need(b"discard the orphan" in deleted.stdout + deleted.stderr, "the refusal")
        discard()


def judge(is_online):
    """The will must have a name after a recovery. Ann's phone may be offline while the others first sync."""
    if is_online:
        rounds("ann", count=2)
    show("decided:", "ann")
    rounds("laptop", "desk")
    show("desk:", "desk")
    rounds("ann", "desk", "laptop", count=2)
    show("ann:", "ann"), show("laptop:", "laptop")
    recover("next", "ann", G[:3])
    show("recovered:", "next")
    verdict("precious" in values("next", "will") + values("next", "will2"))
