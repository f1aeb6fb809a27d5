# For the cases that await an erasure. Source it after json.bash, and before a relay with a bucket starts. Needs `cc`.
#   all_condemned COUNT    whether the folder `bucket` has objects of just so many journals without a warrant
#   has_judged RELAY       whether that relay has condemned an object, or has said that it spares one
#   run_days COUNT         each relay that was started with $DAYS_RELAY as its program runs until so many days are counted
# Only the monotonic clock moves, by which a relay counts its running. A step of it ends each request that is under way,
# and a patrol counts no time across a failure, or before it has first seen a warrant. So not every day counts.
WAITS_PY=$(dirname "$(realpath "${BASH_SOURCE[0]}")")/waits.py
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
listed() { find bucket -path "*/$1/*" -type f ! -name '*#*' 2>/dev/null | sed -E 's|.*/([^/]*/[^/.]*).*|\1|' | sort -u; }
journals() { listed objects | cut -d/ -f1 | uniq | wc -l; }
has() { [ "$(journals)" = "$1" ]; }
all_condemned() { [ "$(comm -23 <(listed objects) <(listed warrants) | cut -d/ -f1 | uniq | wc -l)" = "$1" ]; }
has_judged() { [ -n "$(listed warrants)" ] || grep -q 'only another copy' "r$1/log"; }
counted() { python3 -S "$WAITS_PY" bucket; }
has_counted_past() { [ -z "$(listed warrants)" ] || (($(counted) > $1)); }
run_days() {
  local left=$1 patience=4 before until
  while ((left > 0)); do
    before=$(counted); printf . >>days; until=$((SECONDS + patience))
    until has_counted_past "$before" || ((SECONDS > until)); do sleep 0.2; done
    if has_counted_past "$before"; then
      sleep 1; before=$(($(counted) - before)); left=$((left - (before > 1 ? before : 1))) patience=4
    else
      (((patience *= 2) <= 32)) || { echo "no patrol has counted the day"; exit 2; }
    fi
  done
}
