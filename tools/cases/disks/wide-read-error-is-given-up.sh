#!/bin/bash
# A passing read error of two thirds of store-tree is no bad sector, and costs no pending save. Needs root, unshare and cc.
export PAT=store-tree FROM=${FROM:-1000000} TO=${TO:-99999999}; [ -z "${CONTROL:-}" ] || TO=0
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"; source "$F/days.bash"
cc -shared -fPIC -o eio.so -x c - <<'C' || exit 2
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4095) > 0 && strstr(path, getenv("PAT")) && at + count > atol(getenv("FROM")) && at < atol(getenv("TO"))) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, to, count, at);
}
C
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
head -c 3M /dev/urandom > photo; k ann put photo --file photo >/dev/null && k ann put note hello >/dev/null || exit 2
stat -c '%n %s' ann/data/* ann/vault/* | xargs
for day in 0 1 2 3 4 5 6 7; do on_day $day env LD_PRELOAD="$DAYS_SO $D/eio.so" "$K" --home ann get photo 2>&1 >/dev/null | cut -c1-150; done | uniq -c
k() { local h=$1; shift; on_day 8 "$K" --home "$D/$h" --json --quiet "$@"; }
for _ in 1 2 3; do for h in ann $G; do k $h sync --at-most 1s >/dev/null 2>&1; done; done
want "the note" "$(state ann note)" acknowledged
want "the photo" "$(state ann photo)" acknowledged; k ann status | jq .own.phase
show ann wait --timeout 1s; show ann orphans; exit $BAD
