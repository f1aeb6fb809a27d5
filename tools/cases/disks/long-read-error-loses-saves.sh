#!/bin/bash
# A disk that answers no read for days must cost no pending save once it answers again. Needs root, unshare and cc.
H=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$H/json.bash"; source "$H/days.bash"
cc -shared -fPIC -o eio.so -x c - <<'C' || exit 2
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4095) > 0 && strstr(path, "/data/store-tree")) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, to, count, at);
}
C
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
head -c 300K /dev/urandom > photo; k ann put photo --file photo >/dev/null && k ann put note hello >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || for day in 0 1 2 3 4 5; do on_day $day env LD_PRELOAD="$DAYS_SO $D/eio.so" "$K" --home ann status >/dev/null 2>&1; done
rounds 3 ann $G
want "the note" "$(state ann note)" acknowledged
want "the photo" "$(state ann photo)" acknowledged
exit $BAD
