#!/usr/bin/env python3
# `backup` never replaces the only copy of a save, also if that was an orphan when it was backed up.
from rotting import *

FILE = f"{D}/ann.backup"
k("ann", "init", "ann"), k("ann", "create"), k("ann", "put", "note", "hello")
_, film = put_large("ann", "film", 600_000)
photo, its_blocks = put_large("ann", "photo", 600_000)

# A bit of the film rots, which makes the later photo an orphan. It still reads, and is backed up.
CONTROL or rot("ann", film[len(film) // 2][2000:2016])
need(value("ann", "photo").stdout == photo, "the photo reads")
key = k("ann", "backup", FILE)["key"]


def has_photo(home):
    k(home, "init", home), k(home, "restore", FILE, key)
    return value(home, "photo").stdout == photo


need(has_photo("first"), "the first backup has the photo")
rot("ann", its_blocks[len(its_blocks) // 2][2000:2016])
need(state("ann", "photo") == "not_found", "the phone has lost the photo")
done = run("ann", "backup", FILE, key)
is_kept = has_photo("second")
print(f"The next backup exits with {done.returncode}. The file still has the photo: {is_kept}")
sys.exit(0 if is_kept else 1)
