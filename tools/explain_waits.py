#!/usr/bin/env python3
"""Say why saves were late, and report the waits that check_history.py leaves out.

Those are the saves of identities whose roster changes, and the operations themselves. Times are
script seconds. The formats are in docs/fleet.md.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterable

from check_history import NEVER, History, Record, Script, percentile

ROSTER_CHANGES = ("set_guardians", "recover", "remove_device")
OPERATIONS = ("rotate", "add_device", *ROSTER_CHANGES)
RECOVERY_ROUNDS = 4


class Run:
    """A script with its history. A contact shorter than `margin` is taken to be of no use."""

    def __init__(self, script: Script, history: History, slack: float, margin: float) -> None:
        self.script, self.history, self.slack, self.margin = script, history, slack, margin
        self.saves = [s for s in script.steps.values() if s["do"] in ("put", "delete")]

    def report_late_saves(self, listed: int) -> None:
        due = [s for s in self.saves if not self._roster_changes(s) and self._is_due(s)]
        causes: dict[str, list[int]] = defaultdict(list)
        for save in due:
            if not self._is_on_time(save, self.script.floor(save)):
                causes[self._cause(save)].append(save["line"])
        print(f"saves of identities whose roster stays: {len(due)} due")
        for cause, lines in sorted(causes.items(), key=lambda item: -len(item[1])):
            examples = "".join(f" {line}" for line in lines[:listed])
            print(f"  late, {cause}: {len(lines)} ({len(lines) / len(due):.2%}){examples}")

    def report_roster_changes(self) -> None:
        """The floor is the first guardians', so each save is also set against its slowest set."""
        for change in ROSTER_CHANGES:
            saves = [
                save
                for save in self.saves
                if self.script.of_identity[save["identity"], change]
                and save["line"] in self.history.first["saved"]
                and self._is_due(save)
            ]
            if saves:
                floors = [self.script.floor(save) for save in saves]
                on_time = sum(map(self._is_on_time, saves, floors)) / len(saves)
                slowest = map(self._slowest_floor, saves)
                by_slowest = sum(map(self._meets, saves, slowest)) / len(saves)
                print(
                    f"saves of identities with a {change}: {len(saves)} due,",
                    f"{on_time:.2%} on time ({by_slowest:.2%} by the slowest guardian set),",
                    f"wait {spread(self._wait('acked', save) for save in saves)},",
                    f"floor {spread(f - s['at'] for s, f in zip(saves, floors, strict=True))}",
                )

    def report_operations(self) -> None:
        for kind in OPERATIONS:
            steps = [step for step in self.script.steps.values() if step["do"] == kind]
            live = [step for step in steps if step["line"] not in self.history.first["refused"]]
            if not live:
                continue
            waits = [self._wait("done", step) for step in live]
            print(
                f"{kind}: {len(steps)} asked, {len(steps) - len(live)} refused,",
                f"{waits.count(NEVER)} unfinished, wait {spread(waits)}",
            )
            if kind == "recover":
                print(f"  {RECOVERY_ROUNDS} rounds take {spread(map(self._rounds, live))}")

    def _cause(self, save: Record) -> str:
        line, identity = save["line"], self.script.identities[save["identity"]]
        floor = self.script.floor(save)
        if line not in self.history.first["saved"]:
            return "not taken"
        if self._meets(save, self._usable_floor(save, identity["guardians"])):
            return f"the floor needs a contact of under {self.margin:g} s"
        phones = [save["phone"], *identity["guardians"]]
        if any(fault["at"] <= floor for phone in phones for fault in self.script.faults[phone]):
            return "a fault on its origin or a guardian"
        rotations = self.script.of_identity[save["identity"], "rotate"]
        if any(
            r["at"] <= floor and self.history.time("done", r["line"]) > save["at"]
            for r in rotations
        ):
            return "during a rotation"
        return "unexplained"

    def _slowest_floor(self, save: Record) -> float:
        name = save["identity"]
        rosters = [self.script.identities[name], *self.script.of_identity[name, "set_guardians"]]
        return max(self._usable_floor(save, roster["guardians"]) for roster in rosters)

    def _meets(self, save: Record, floor: float) -> bool:
        return floor >= self.script.end - self.margin or self._is_on_time(save, floor)

    def _usable_floor(self, save: Record, guardians: list[str]) -> float:
        """The floor if each hop took the margin."""
        identity = self.script.identities[save["identity"]]
        sent = self._after_contact(save["phone"], save["at"])
        held = sorted(self._after_contact(guardian, sent) for guardian in guardians)
        return self._after_contact(save["phone"], held[identity["threshold"] - 1])

    def _after_contact(self, phone: str, after: float) -> float:
        while (start := self.script.next_online(phone, after)) < NEVER:
            after = self.script.window_end(phone, start)
            if start + self.margin < after:
                return start + self.margin
        return NEVER

    def _rounds(self, recovery: Record) -> float:
        """How long the approvers' windows alone make it wait, as in contact_model.py."""
        threshold = self.script.identities[recovery["identity"]]["threshold"]
        start: float = recovery["at"]
        now = start
        for _ in range(RECOVERY_ROUNDS):
            wakes = sorted(self.script.next_online(phone, now) for phone in recovery["approvers"])
            now = wakes[threshold - 1] if len(wakes) >= threshold else NEVER
        return now - start

    def _is_due(self, save: Record) -> bool:
        return self.script.floor(save) < self.script.end

    def _is_on_time(self, save: Record, floor: float) -> bool:
        acked = self.history.time("acked", save["line"])
        return acked < NEVER and acked <= self.script.window_end(save["phone"], floor) + self.slack

    def _roster_changes(self, save: Record) -> bool:
        return any(self.script.of_identity[save["identity"], kind] for kind in ROSTER_CHANGES)

    def _wait(self, event: str, step: Record) -> float:
        return self.history.time(event, step["line"]) - float(step["at"])


def spread(waits: Iterable[float]) -> str:
    values = list(waits)
    return f"p50 {percentile(values, 0.5):.6g} p99 {percentile(values, 0.99):.6g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("script")
    parser.add_argument("history", nargs="+")
    parser.add_argument("--slack", type=float, default=0, help="script seconds that hosts may lag")
    parser.add_argument("--margin", type=float, default=0.5, help="script seconds for one hop")
    parser.add_argument("--list", type=int, default=0, help="lines to list for each cause")
    args = parser.parse_args()

    run = Run(Script(args.script), History(args.history), args.slack, args.margin)
    run.report_late_saves(args.list)
    run.report_roster_changes()
    run.report_operations()


if __name__ == "__main__":
    main()
