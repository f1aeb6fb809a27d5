"""Makes each sync of one relay's mailboxes take 3 s, for as long as the file `slow` exists. Needs `cc`."""

import subprocess
import threading
import time

from cell import becomes_whole, dial_only, log, summary, try_start
from links import D, each, need, run

SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { if (!access(getenv("SLOW_FILE"), F_OK)) sleep(3); return syscall(SYS_fdatasync, fd); }
"""


def start_with(slow, names):
    built = subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", f"{D}/slow.so", "-x", "c", "-"],
        input=SOURCE,
        text=True,
        check=False,
    )
    need(built.returncode == 0, "cc")
    for name in names:
        prefix = ("env", f"LD_PRELOAD={D}/slow.so", f"SLOW_FILE={D}/slow") if name == slow else ()
        need(try_start(name, *prefix), log(name))
    need(becomes_whole(), "the cells are whole")


def slow_down():
    open(f"{D}/slow", "w").close()


def keep_saving(home, relay):
    """Somebody else saves a few times a second, through a sound site."""
    dial_only(home, relay)

    def saves():
        while True:
            run(home, "put", "note", str(time.time())), run(home, "sync", "--at-most", "5s")
            time.sleep(0.2)

    threading.Thread(target=saves, daemon=True).start()


def first_failed_wake(homes):
    """Each phone wakes again and again for 40 s. A sound site serves it in some milliseconds."""
    end, failed = time.monotonic() + 40, []

    def wakes(home):
        while time.monotonic() < end and not failed:
            done = run(home, "sync", "--at-most", "8s")
            failed.extend([done.stderr.decode()] if done.returncode else [])
            time.sleep(0.5)

    each(wakes, homes, len(homes))
    return f"a wake of 8 s failed: {failed[0]}{summary()}" if failed else None
