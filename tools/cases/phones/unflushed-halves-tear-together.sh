#!/bin/bash
# A power cut must leave a whole vault, also where a file's own sync does not flush the drive, as under Android's `fsync_mode=nobarrier`.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
cc -shared -fPIC -o cut.so -x c - -ldl <<'C' || exit 2
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
#define REAL(f) ((typeof(f) *)dlsym(RTLD_NEXT, #f))
/* Writes to the vault that are only in the drive's cache, with the bytes that they replaced. */
static struct { int fd; off64_t at; ssize_t n; char *old; } cached[8];
static int count, writes;
static int synced(int fd) {   /* F2FS flushes for a folder, and not for a plain file */
  struct stat s;
  if (getenv("BARRIERS") || (!fstat(fd, &s) && S_ISDIR(s.st_mode))) count = 0;
  return 0;
}
int fsync(int fd) { return synced(fd); }
int fdatasync(int fd) { return synced(fd); }
int syncfs(int fd) { return count = 0; }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) {
  char link[32], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4095) < 0 || !strstr(path, "/vault/") || n <= 4096) return REAL(pwrite64)(fd, b, n, at);
  char *old = malloc(n);
  cached[count++] = (typeof(*cached)){fd, at, pread(fd, old, n, at), old};
  ssize_t done = REAL(pwrite64)(fd, b, n, at);
  if (++writes < 2) return done;
  while (count--)   /* the cut: of each cached write, only the first 4 KiB had reached the flash */
    if (cached[count].n > 4096) REAL(pwrite64)(cached[count].fd, cached[count].old + 4096, cached[count].n - 4096, cached[count].at + 4096);
  _exit(77);
}
C
G="g1 g2 g3 g4 g5"; O="ann $(echo w{1..19})"; phone $O $G; for o in $O; do found $o $G; done
# A new key replaces the whole blob.
env ${CONTROL:+BARRIERS=1} LD_PRELOAD="$D/cut.so" "$K" --home "$D/g1" -q create >/dev/null 2>&1; [ $? = 77 ] || { echo "no cut"; exit 2; }
WIDE=200 show g1 status ann; wake g1
want "after the cut, the guardian's phase" "$(k g1 status ann 2>&1 | jq -r '.phase // .error.kind')" active
exit $BAD
