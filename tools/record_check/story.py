"""The order of one run."""

from __future__ import annotations

import time
from collections.abc import Callable
from contextlib import ExitStack, nullcontext

from .common import repeating
from .nodes import Relay
from .scenes.consent import deal_against_a_rival
from .scenes.crowd import Crowd
from .scenes.deletion import Deleter
from .scenes.drafts import restore_a_draft
from .scenes.hot_keys import edit_hot_keys, succeed_amid_edits
from .scenes.kept_batch import keep_a_batch
from .scenes.outages import Outages
from .scenes.phases import Traveller
from .scenes.turns import take_turns, take_turns_after_storms
from .scenes.upgrade import Upgrader
from .world import World

# What a storm may do to an earlier release, whose own bugs are not in question.
OLD_FEATURES = {"serve", "kill", "pause", "cut", "rotate", "devices", "deals", "large", "batches"}
# Earlier relays confirm an upload up to a second before they sync it.
FIRST_WITH_DURABLE_UPLOADS = [0, 7, 0]
OLD_RELAYS_SYNC_S = 3
# The scenes that are played while relays fail.
SHAKEN = ("phases", "regret")


def play(w: World, seconds: float) -> None:
    w.relays = Relay.set_up(w)
    for relay in w.relays:
        relay.start()
    if w.is_old:
        upgrade(w, seconds / 3)
    else:
        w.found()
    w.calm()
    scenes: dict[str, Callable[[], None]] = {
        "phases": lambda: Traveller(w).play(),
        "consent": lambda: deal_against_a_rival(w),
        "turns": lambda: take_turns(w),
        "regret": lambda: Deleter(w).play(),
        "slow": lambda: Crowd(w).play(seconds),
        "outages": lambda: Outages(w, "outage").play_outages(),
        "blackouts": lambda: Outages(w, "blackout").play_blackouts(),
        "drafts": lambda: restore_a_draft(w),
        "kept_batch": lambda: keep_a_batch(w),
        "hot_keys": lambda: edit_hot_keys(w, seconds),
        "successor": lambda: succeed_amid_edits(w),
    }
    for name, scene in scenes.items():
        if name in w.has:
            with repeating(w.sites.shake) if name in SHAKEN else nullcontext():
                scene()
            w.calm()
    end = w.now() + seconds * ("slow" not in w.has)
    while w.now() < end:
        w.storm(w.r.uniform(4, 16))
        w.calm()
        if "purge" in w.has and w.r.random() < 0.4:
            w.purge()
            w.calm()
        if "days" in w.has and w.r.random() < 0.6:
            w.pass_days(w.r.choice([8, 22, 31, 61]))
    if "turns" in w.has:
        take_turns_after_storms(w)
    w.storm(w.r.uniform(1, 4), tail=True)
    w.disaster()


def upgrade(w: World, seconds: float) -> None:
    """It ends a storm, with no calm before it. Backups that the old program made stay in use."""
    upgrader = Upgrader(w)
    upgrader.live()
    has, w.has = w.has, w.has & OLD_FEATURES
    w.found()
    w.settle_as_of_old()
    for p in w.phones:
        p.back_up("data")
        p.back_up("home")
    upgrader.leave_work_open()
    if w.version < FIRST_WITH_DURABLE_UPLOADS:
        time.sleep(OLD_RELAYS_SYNC_S)
    w.storm(seconds)
    with w.loaded(), ExitStack() as locks:
        time.sleep(1)
        for node in (*w.phones, *w.relays):
            locks.enter_context(node.lock)
            w.note("fault", kind="upgrade", n=node.name)
            node.stop()
        w.install(w.new_binary)
    w.has = has
    upgrader.compare()
    w.end_faults()
    upgrader.finish_open_work()
