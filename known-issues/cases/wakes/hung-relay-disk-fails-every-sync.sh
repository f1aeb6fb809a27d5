#!/bin/bash
# While one relay's disk hangs in a sync, a phone that is level with its other mailbox ends its wake, with 0 (P94, P124).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
cc -shared -fPIC -o hang.so -x c - -ldl <<'C' || exit 2
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int fdatasync(int fd) { while (!access("hang", F_OK)) usleep(50000); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
int fsync(int fd) { while (!access("hang", F_OK)) usleep(50000); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd); }
C
relay_down 0; LD_PRELOAD=$D/hang.so relay_up 0
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
[ -n "${CONTROL:-}" ] || touch hang                              # the trigger. Relay 1 is sound
k ann put note hello >/dev/null
for h in ann g1; do
  OUT=$(k $h sync --at-most ${AT_MOST:-20s} 2>/dev/null); RC=$?; echo "     $h: $(jq -c '{elapsed_ms, causes: [.shortfalls[].cause]}' <<<"$OUT")"
  want "$h's sync" $RC 0
done
exit $BAD
