#!/bin/bash
# Where a guardian's system tells no birth time and no generation, `health` must say that it would miss a copy of its vault. Needs cc, and ext4 or XFS.
source "$(dirname "$0")/../family.bash"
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
BLIND=
k() { local h=$1 via=; shift; [ "$h" != "$BLIND" ] || via=./blind; $via "$K" --home "$D/$h" --json --quiet "$@"; }
named() { k ann health --check >/dev/null; rounds 2 ann $G; wake ann; k ann health | jq -c '[.guardians[] | select(.misses_copies).name]'; }
phone ann $G; found ann $G
[ $CONTROL = 1 ] && EXPECTED='[]' || { BLIND=g3; EXPECTED='["g3"]'; }       # the trigger
want "the guardians that would miss a copy" "$(named)" "$EXPECTED"
BLIND=; want "and once that system is upgraded" "$(named)" '[]'
exit $BAD
