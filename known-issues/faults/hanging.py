"""A relay that is started behind `prefix(name)` hangs in each sync of its disk from `hang(name)` on. Needs `cc`."""

import subprocess

from links import D, need

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int late(const char *name, int file) {
  while (!access(getenv("HANGS"), F_OK)) usleep(20000);
  return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}
int fsync(int file) { return late("fsync", file); }
int fdatasync(int file) { return late("fdatasync", file); }
"""
built = subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", f"{D}/hangs.so", "-xc", "-", "-ldl"],
    input=SHIM.encode(),
    check=False,
)
need(built.returncode == 0, "cc")


def prefix(name):
    return "env", f"LD_PRELOAD={D}/hangs.so", f"HANGS={D}/{name}.hangs"


def hang(*names):
    for name in names:
        open(f"{D}/{name}.hangs", "w").close()
