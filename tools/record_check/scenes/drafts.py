"""A draft is backed up, also by commands that are killed, and each backup is restored."""

from __future__ import annotations

import tempfile

from ..common import CONTEXTS, Entry
from ..nodes import Owner, Phone
from ..world import World
from .person import extra_phone, insist

ROUNDS = 8


def restore_a_draft(w: World) -> None:
    """Each restore gives exactly the values of one backup: the last that ended, or a later one."""
    draft, file = extra_phone(w, "draft", Owner("draft")), str(w.folder / "scratch" / "draft")
    insist(draft, "create")
    key = insist(draft, "backup", file)["key"]
    possible = [values(draft)]
    for number in range(ROUNDS):
        for _ in range(6):
            w.write(draft, w.r)
        kill_s = w.r.choice([None, w.r.uniform(0.003, 0.04)])
        has_ended = draft.call("backup", file, key, kill_s=kill_s, must=True)["rc"] == 0
        possible = [*possible * (not has_ended), values(draft)]
        heir = extra_phone(w, f"draft{number}", None)
        if heir.call("restore", file, key, kill_s=w.r.uniform(0.003, 0.04))["rc"] != 0:
            heir.call("restore", file, key)
        w.expect("draft's backup", f"{heir.name} has one backup", values(heir) in possible)
        heir.off = True
    draft.off = True


def values(p: Phone) -> Entry:
    """The size and digest of each. Restored values are other facts, so no view may list them."""
    found = {}
    for context in set(CONTEXTS):
        with tempfile.TemporaryDirectory(dir=p.w.folder / "scratch") as folder:
            found[context] = p.call("export", folder, "-c", context, draft=True)["out"]
    return found
