"""An owner deletes their identity, thinks better of it, and deletes it again (R18)."""

from __future__ import annotations

import time
from collections.abc import Callable

from ..common import PUT_BACKS, Entry, until
from ..nodes import Phone
from ..world import World
from .person import THRESHOLD, Person, asleep, insist, journal

# Long enough for guardians who are all online to agree on the end, if they would.
LINGER_S = 4


def waits(status: Entry) -> bool:
    return status["deleting_s"] is not None


def is_gone(status: Entry) -> bool:
    return bool(status["phase"] == "deleted" and status["facts"] == 0)


class Deleter(Person):
    def __init__(self, w: World) -> None:
        super().__init__(w, "deleter")

    def play(self) -> None:
        self.found()
        guardians = self.seated()
        phones = [*self.devices, *guardians]
        self.live_on(phones, days=0)
        self.operate("delete-account")
        self.until_all(phones, "count the wait", waits)
        insist(self.devices[1], "delete-account", "--cancel")
        self.until_all(phones, "hear of the cancellation", lambda it: not waits(it))
        self.live_on(phones, days=31)

        insist(self.lead, "delete-account")
        codes = until(self.w, "the deletion has a code", self.open_codes)
        for g in guardians[: THRESHOLD - 1]:
            insist(g, "approve", *codes, of=self.name)
        self.live_on(phones, days=31)
        self.finish()
        self.until_all(phones, "count the wait", waits)
        # It will be away at the end.
        insist(self.devices[1], "delete-account", "--final", "--wait")
        self.live_on(phones, days=29)
        self.end(phones, away=[self.devices[1], guardians[0]])
        self.leave()

    def live_on(self, phones: list[Phone], days: int) -> None:
        """After that many days, saves are still acknowledged and nothing has gone."""
        if days:
            self.w.pass_days(days)
            time.sleep(LINGER_S)
        for key in ("often", f"once/{next(self.numbers)}"):
            self.save(self.lead, key, 100_000, "--wait")
        for p in phones:
            self.look(p)

    def end(self, phones: list[Phone], away: list[Phone]) -> None:
        """Two phones miss the end. Then copies from before it come back, in part and whole."""
        for p in away:
            p.stop()
            p.back_up("data")
            p.back_up("home")
        self.w.note("may_end", I=self.name)
        self.w.pass_days(2)
        self.until_all([p for p in phones if p not in away], "drop it", is_gone)
        for p in away:
            p.serve()
        self.until_all(away, "drop it", is_gone)
        for kind in PUT_BACKS:
            for p in away:
                with asleep(p):
                    p.harm(kind, self.w.r)
                    self.look(p)
            self.until_all(away, "drop it again", is_gone)
        for p in phones:
            self.look(p)

    def until_all(self, phones: list[Phone], what: str, holds: Callable[[Entry], bool]) -> None:
        until(self.w, f"all phones {what}", lambda: all(holds(journal(p)) for p in phones))
