#!/bin/bash
# A read error that passes must change nothing, also in the first opening after a power cut. Needs root, unshare, a loop device, mkfs.ext4 and cc.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; umount "$D/disk"; rm -rf "$D"' EXIT
# While this is loaded, only the first 16 KiB of each half of the vault's file can be read.
cc -shared -fPIC -o eio.so -x c - -ldl <<'C' || exit 2
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
  char link[64], path[4096] = ""; struct stat file;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4095) > 0 && strstr(path, "/vault/vault.") && !fstat(fd, &file) && at % (file.st_size / 2) >= 16384) return errno = EIO, -1;
  return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, count, at);
}
C
mkdir disk; truncate -s 64M image; mkfs.ext4 -q -b 4096 image && mount -o loop,commit=60 image disk || exit 2
mkdir disk/ann; ln -s disk/ann ann
G="g1 g2 g3 g4 g5"; phone ann bob $G; found ann $G; found bob ann g1 g2 g3 g4
# Saves, until one of them has stored the whole vault. So its log holds only the five that follow.
start() { head -c 24 ann/vault/vault.* | cksum; }
before=$(start); for i in $(seq 40); do k ann put early $i >/dev/null || exit 2; [ "$(start)" = "$before" ] || break; done
for i in 1 2 3 4 5; do k ann put note$i text >/dev/null || exit 2; done
# The system may or may not have written the store's log out by the time of the cut. With UNWRITTEN=1 it has not.
[ -n "${UNWRITTEN:-}" ] || sync -d ann/data/store-log
echo "     before the cut: $(ls -m ann/vault)"
# The power cut: ext4 stops at once, and writes neither its data nor its journal.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587d, struct.pack("I", 2)) if os.path.ismount("disk") else exit(1)' || exit 2
umount disk && mount -o loop image disk || exit 2
echo "     after the cut:  $(ls -m ann/vault)"
[ -n "${CONTROL:-}" ] || { LD_PRELOAD=$D/eio.so "$K" --home "$D/ann" status >/dev/null; echo "     status amid read errors ended with $?"; }
rounds 3 ann bob $G; wake ann
echo "     $(k ann status | jq -c '.own | {phase, pending_facts, lost_facts}')"
want "Ann's seat as a device" "$(k ann status | jq -r .own.phase)" active
want "Ann's seat as Bob's guardian" "$(k ann status | jq -r '.held[0].phase')" active
want "the last save" "$(state ann note5)" acknowledged
exit $BAD
