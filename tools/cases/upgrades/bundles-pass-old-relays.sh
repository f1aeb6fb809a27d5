#!/bin/bash
# Bundled proofs are as true and as fresh as single ones, also through relays of 0.9.0 and beside guardians of 0.9.0.
NOW=$(realpath "$1"); OLD=$(realpath "$2"); set -- "$OLD"
source "$(dirname "$(realpath "$0")")/../family.bash"
DAY=0; BUNDLERS="g1 g2 g3"
k() { local program=$NOW; [[ $1 != g[45] ]] || program=$OLD; on_day $DAY "$program" --home "$D/$1" --json --quiet "${@:2}"; }
later() { DAY=$((DAY + $1)); wake "${@:2}"; }
# The days since it was complete, whether it can recover, and the days since that was shown.
ages() { { k $1 sync --at-most 20s; k $1 health; } | jq -sc '[(.[0].complete_as_of.age_s / 86400 | floor), .[1].recoverable, (.[1].evidence_age_s / 86400 | floor)]'; }
lost() { k $1 guardians | jq -r '.members[] | select(.trouble).name' | sort | xargs; }
two_devices; phone c d; for p in c d; do add_device a $p; rounds 4 a $p $G; done; put a note one; rounds 2 a b c $G

later 5 a b c $G; for p in a b c; do want "$p after a bundle" "$(ages $p)" "[0,true,0]"; done
later 1 a b c $G; later 1 b c $G; later 1 b c $G; want "a sleeper" "$(ages a)" "[2,true,2]"
later 5 a b c; want "no guardian has woken" "$(ages b)" "[5,null,5]"
wake $G; wipe_relays; wake $G; want "the relays are wiped" "$(ages c)" "[0,true,0]"

later 1 a b c; later 100 d; later -100 $G; later 4; want "beside a thief whose clock is ahead" "$(ages a)" "[4,null,4]"
k a devices remove d >/dev/null || die remove; rounds 4 a $G b c

for g in $BUNDLERS; do cp -a $g/data $g.data; done; later 1 a b c $G; later 1 a $G
for g in $BUNDLERS; do rm -rf $g/data; mv $g.data $g/data; done; wipe_relays; later 1 b c; rounds 3 $G b c; wake a $G
for p in a b c; do want "$p after folders were put back" "$(ages $p)$(lost $p)" "[0,true,0]"; done

cp -a g1 copy; rounds 2 copy; rm -rf copy; wake a b c; want "a copy has reported" "$(lost a)" g1
rounds 2 a b c $G; wake a; want "its original has answered" "$(lost a)" ""
for g in $BUNDLERS; do cp -a $g $g.all; done; later 1 a b c $G
for g in $BUNDLERS; do rm -rf $g; mv $g.all $g; done; rounds 2 $BUNDLERS a b c
for p in a b c; do want "$p after three vaults were put back" "$(k $p health | jq .recoverable) $(lost $p)" "false $BUNDLERS"; done
exit $BAD
