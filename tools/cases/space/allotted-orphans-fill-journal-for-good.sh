#!/bin/bash
# Once a thief's devices are removed and his saves discarded and compacted, the owner must be able to save.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a b t1 t2 $G
for h in a b t1 t2 $G; do printf '\n[limits]\njournal_bytes_max = 2097152\n' >>$h/phone.toml; done
for i in 0 1; do relay_down $i; printf '[limits]\njournal_bytes_max = 2097152\n' >>r$i/relay.toml; relay_up $i; done
found a $G; add_device a b; rounds 4 a b $G; head -c 1900k /dev/urandom >junk
for t in t1 t2; do add_device b $t; rounds 4 b $t $G; done; rounds 2 a b t1 t2    # b is stolen, and adds two phones
[ $CONTROL = 1 ] && T=b || T="b t1 t2"                # the trigger: each of them fills its allotment
for t in $T; do put $t junk-$t --file junk; done
for t in b t1 t2; do k a devices remove $t >/dev/null || die remove; done
wake $T g5; wipe_relays                               # only g5 gets those in time, so they become orphans
rounds 16 a g1 g2 g3; rounds 3 g5 a $G
for t in $T; do [ "$(state a junk-$t)" != acknowledged ] || die "$t was in time"; done
show a space; show a orphans --discard; rounds 2 a $G
for s in 8 60; do DAY=$s; rounds 2 a $G; k a compact >/dev/null; rounds 2 a $G; say_yes a $G
  for d in 1 31 32 40; do DAY=$((s + d)); rounds 1 a $G; say_yes a $G; done; show a space; done
show a list; show a put note x
want "a save of one byte, in a journal with no values" "$(code a put note x)" 0
exit $BAD
