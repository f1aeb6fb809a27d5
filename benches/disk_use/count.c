/* Counts what a host of `fleet bench` asks of its disk, in the time for which its CPU is counted.
   That time begins when the host opens clear_refs, and ends when it opens status. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char *const PLACES[] = {"/data/store-log", "/data/store-tree", "/vault/", "/vault", ""};
enum { PLACE_COUNT = sizeof PLACES / sizeof *PLACES, VAULT_FILE = 2 };
static atomic_long syncs[PLACE_COUNT];
static long written_before;

static long written_bytes(void) {
  long bytes = 0;
  char line[80];
  FILE *io = fopen("/proc/self/io", "r");
  while (fgets(line, sizeof line, io)) sscanf(line, "write_bytes: %ld", &bytes);
  fclose(io);
  return bytes;
}

static int count(long call, int file) {
  char link[32], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0) return -1;
  int place = 0;
  while (!strstr(path, PLACES[place])) place++;
  syncs[place]++;
  return syscall(call, file);
}

int fsync(int file) { return count(SYS_fsync, file); }
int fdatasync(int file) { return count(SYS_fdatasync, file); }

int open64(const char *path, int flags, ...) {
  if (!strcmp(path, "/proc/self/clear_refs")) {
    for (int place = 0; place < PLACE_COUNT; place++) syncs[place] = 0;
    written_before = written_bytes();
  }
  /* Only phones have vaults. */
  if (!strcmp(path, "/proc/self/status") && syncs[VAULT_FILE]) {
    FILE *out = fopen(getenv("KINFOLD_COUNTS"), "a");
    fprintf(out, "%d %ld", getpid(), written_bytes() - written_before);
    for (int place = 0; place < PLACE_COUNT; place++) fprintf(out, " %ld", syncs[place]);
    fputc('\n', out);
    fclose(out);
  }
  va_list rest;
  va_start(rest, flags);
  int mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, int) : 0;
  va_end(rest);
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
