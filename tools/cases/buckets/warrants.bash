# For the cases that await an erasure. Source it after json.bash, and before a relay with a bucket starts. Needs `cc`.
#   all_condemned COUNT    whether the folder `bucket` has objects of just so many journals without a warrant
#   run_days COUNT         each relay that was started with $DAYS_RELAY as its program runs for so many days
# Only the monotonic clock moves, by which a relay counts its running. Each day lasts until a patrol has counted it.
cc -shared -fPIC -o days.so -x c - -ldl <<'C' || exit 2
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
static long ahead_s(void) { struct stat days; return stat(getenv("DAYS_FILE"), &days) ? 0 : days.st_size * 86400; }
int clock_gettime(clockid_t id, struct timespec *t) {
  int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, t);
  if (!result && id == CLOCK_MONOTONIC) t->tv_sec += ahead_s();
  return result;
}
long syscall(long number, long a, long b, long c, long d, long e, long f) {
  long (*real)(long, ...) = dlsym(RTLD_NEXT, "syscall");
  struct timespec until;
  if (number == SYS_futex && (b & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && d) {
    until = *(struct timespec *)d, d = (long)&until;
    until.tv_sec = until.tv_sec > ahead_s() ? until.tv_sec - ahead_s() : 0;
  }
  return real(number, a, b, c, d, e, f);
}
C
DAYS_RELAY=$D/days-relay
printf '#!/bin/sh\nDAYS_FILE=%s LD_PRELOAD=%s exec %s "$@"\n' "$D/days" "$D/days.so" "${NEW:-$K}" >"$DAYS_RELAY"; chmod +x "$DAYS_RELAY"
await() { for _ in $(seq 300); do "$@" && return; sleep 0.2; done; return 1; }
listed() { find bucket -path "*/$1/*" -type f ! -name '*#*' 2>/dev/null | sed -E 's|.*/([^/]*/[^/.]*).*|\1|' | sort -u; }
journals() { listed objects | cut -d/ -f1 | uniq | wc -l; }
has() { [ "$(journals)" = "$1" ]; }
all_condemned() { [ "$(comm -23 <(listed objects) <(listed warrants) | cut -d/ -f1 | uniq | wc -l)" = "$1" ]; }
has_counted() { [ -z "$(listed warrants)" ] || [ "$(listed waits)" != "$1" ]; }
run_days() { local before; for _ in $(seq "$1"); do before=$(listed waits); printf . >>days; await has_counted "$before" || { echo "no patrol has counted the day"; exit 2; }; sleep 1; done; }
