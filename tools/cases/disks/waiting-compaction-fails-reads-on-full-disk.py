#!/usr/bin/env python3
# On a full disk, reads and `export` still work, also while a compaction waits.
from smallphones import error, fill, small_disk  # isort: skip

from hot import G, family, put, rounds, values, verdict
from links import CONTROL, D, each, k, need, run, wake

small_disk("tablet")
family("ann", "tablet")
put("ann", "note", "old"), put("ann", "note", "new"), rounds("ann", "tablet", count=1)
need(values("tablet", "note") == ["new"], "the tablet shows the note")

# The trigger: the tablet hears of a compaction in a background wake.
if not CONTROL:
    k("ann", "compact"), wake("ann"), each(wake, G)
    code = k("ann", "requests")["requests"][0]["code"]
    each(lambda g: k(g, "approve", code), G)
    rounds("ann", "tablet")
    need(k("ann", "operations")["operations"][0]["state"] == "done", "the compaction waits")

# Its disk fills up. Background work goes on until it has used the room that the store had set aside.
fill("tablet")
need(any(put("ann", f"n{i}", "x") or wake("ann", "tablet")[1] for i in range(400)), "a wake fails")
need(any(run("tablet", "health", "--check").returncode for _ in range(2000)), "a small write fails")

calls = [("get", "note")] * 3 + [("list",), ("export", f"{D}/out")]
errors = [(words[0], error(run("tablet", *words))) for words in calls]
print(errors)
verdict(not any(it for _, it in errors))
