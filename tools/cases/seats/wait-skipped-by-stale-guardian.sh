#!/bin/bash
# Once the owner's roster shows a recovery wait, every guardian holds back its yes that long and can withdraw it, also one that last woke before the commit.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann thief $G; found ann $G; k ann put secret "for ann only" >/dev/null; rounds 2 ann $G
k ann guardians change --recovery-wait 2days >/dev/null; wake ann g4 g5 g1 g2 g3
c=$(k ann requests | jq -r '.requests[0].code'); for g in g1 g2 g3; do k $g approve "$c" >/dev/null; done
for last in g1 g2 g3 g1 g2 g3 g1 g2 g3 g1 g2 g3; do      # until Ann's phone shows the wait
  wake $last ann; [ "$(k ann guardians | jq .wait_s)" != 172800 ] || break
done
[ "$(k ann guardians | jq .wait_s)" = 172800 ] || exit 2
[ -z "${DONE:-}" ] || rounds 2 g1 g2 g3 ann              # DONE=1: the change is even reported as done
[ -z "${CONTROL:-}" ] || rounds 2 $G                     # the trigger: some guardians have not woken since the commit
show ann operations
fooled=$(printf '%s\n' g5 g4 g1 g2 g3 | grep -vx $last | head -3)
R=$(ask thief $last ann); yes_to "$R" $fooled; rounds 5 $fooled thief
show thief recover
want "the thief reads, seconds into a wait of 2 days" "$(k thief get secret >/dev/null 2>&1 && val thief secret || echo nothing)" nothing
want "yeses that are out" "$(k thief recover | jq '.progress.approvals // 3')" 0
[ "$(k thief recover | jq -r .state)" = "done" ] || { k g5 decline "$(jq -r .code <<<"$R")"; want "g5 withdraws its yes within the wait: exit code" $? 0; }
exit $BAD
