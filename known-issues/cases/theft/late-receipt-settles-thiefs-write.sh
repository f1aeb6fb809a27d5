#!/bin/bash
# What a stolen phone writes after the recovery has committed must not settle, even if a late guardian receipts it and a closer is lost.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
mobile() { sleep 0.7 | "$K" --home $1 serve --metered --until-stdin-ends >/dev/null 2>&1; }
seated() { [ "$(k $1 status | jq -r '[.held[0].members[] | select(.role=="device").name] | join(",")')" = new ]; }
G="a b c d e"; phone ann tablet new $G; found ann $G; add_device ann tablet; rounds 3 ann tablet $G
k ann put iban "Ann's own" >/dev/null; rounds 2 ann $G tablet
head -c 200K /dev/urandom | k tablet put photo >/dev/null; wake tablet c   # pending: only c has it, and its closing will name it
rm -rf tablet e; wipe_relays; rounds 2 a b                                 # the tablet is lost, and the phone stolen
R=$(ask new a ann); yes_to "$R" a b c
for i in 1 2 3 4 5 6; do wake a b; seated a && break; mobile c; done
seated a && seated b || exit 2
rm -rf c; wipe_relays                                                      # a closer is lost, so the base needs d's closing
[ -z "${CONTROL:-}" ] || rounds 2 a b d                                    # control: d has heard of the commit
k ann put iban "the thief's" >/dev/null || exit 2; rounds 2 ann d          # written after the commit, and receipted by d
rounds 5 a b d new
[ "$(k new recover | jq -r .state)" = done ] || exit 2
want "the settled value" "$(val new iban --settled)" "Ann's own"
[ $BAD = 0 ] || { show new get iban; show new orphans; }
exit $BAD
