#!/usr/bin/env python3
# A phone that is offline or metered, and far below its quota, can save a note.
from hot import *

family("ann", "tablet")
# Ann is on a metered link. She types a draft, and posts it with a photo: one batch saves the post and deletes the draft.
for i in range(64 if CONTROL else 65):
    put("ann", "draft", f"draft{i}")
    k("ann", "apply", "--file", f"post{i}", large(f"photo{i}", 70_000), "--delete", "draft")
for _ in range(3):
    metered("ann"), each(wake, G)
metered("ann")
done = run("ann", "put", "draft", "next")
print("after her syncs, the next put gives", done.returncode, done.stderr.decode())
verdict(done.returncode == 0)
