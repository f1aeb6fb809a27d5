#!/bin/bash
# After an upgrade, a third mark of 0.8.0 must not stand for a film whose copy never left its phone (R20).
export K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
K=$KINFOLD_080
two_devices; put a list tea; put b list milk; rounds 2 a b $G; wake a b; k a succeed >/dev/null || die succeed
# b goes on saving before it accepts its seat, and then sleeps.
head -c 4M /dev/urandom >film; put b film --file film; put b list oat; put a list soy; wake b $G b
[ "$(state b film)" = acknowledged ] || die "the film is not acknowledged"
refound a b; rounds 3 a $NEW; wake a; k a succeed >/dev/null || die "second pass"
[ $CONTROL = 1 ] || k a succeed >/dev/null || die "third pass"          # the trigger
# In a's last wake the mailboxes have no room for the film.
for i in 0 1; do relay_down $i; printf '[limits]\njournal_bytes_max = 500000\n' >>r$i/relay.toml; K=$NOW relay_up $i; done
k a sync --at-most 3s >/dev/null 2>&1; rm -rf a
K=$NOW; for i in 0 1; do relay_down $i; sed -i '2,$d' r$i/relay.toml; relay_up $i; done
rounds 3 $NEW b; [ "$(k b status | jq -r .own.phase)" = active ] || die "b has not joined"
show b succeed --partial; rounds 2 b $NEW; wake b
want "abandon --former" "$(code b abandon --former)" 0; want "the film" "$(state b film)" acknowledged
exit $BAD
