#!/bin/bash
# P26 (L12). Where the system tells no birth time and no generation, a vault that is copied back onto its old inode must still be noticed. Needs cc, and ext4 or XFS.
source "$(dirname "$(realpath "$0")")/../../faults/json.bash"
cat > blind.c <<'C'
#include <errno.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Runs a program on a system that has neither statx nor FS_IOC_GETVERSION. */
int main(int count, char **words) {
  struct sock_filter steps[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_statx, 3, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ioctl, 0, 3),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24), BPF_JUMP(BPF_JMP | BPF_JEQ, FS_IOC_GETVERSION, 0, 1),
    BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOSYS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  struct sock_fprog filter = {7, steps};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 1;
  return execv(words[1], words + 1);
}
C
cc -o blind blind.c || exit 2
blind() { ./blind "$K" --home "$D/ann" --json --quiet "$@"; }
[ -z "${CONTROL:-}" ] || blind() { k ann "$@"; }
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; blind put note v1 >/dev/null || exit 2
cp -r ann backup; blind put note v2 >/dev/null || exit 2
python3 - <<'P' || exit 2
import glob, os, sys
(live,), (saved,) = glob.glob("ann/vault/vault.*"), glob.glob("backup/vault/vault.*")
inode, path = os.stat(live).st_ino, "ann/vault/" + os.path.basename(saved); os.remove(live)
for i in range(20000):
    with open(path, "wb") as copy:
        if os.fstat(copy.fileno()).st_ino == inode: copy.write(open(saved, "rb").read()); sys.exit(0)
    os.rename(path, f"spent{i}")
sys.exit(1)
P
rm ann/data/store*; cp backup/data/store* ann/data/
want "phase" "$(blind status | jq -r .own.phase)" seat_lost
exit $BAD
