#!/usr/bin/env bash
# After one more put, the history's second value is the one that this put has replaced, and not a sleeper's late copy.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
NEW="n1 n2 n3 n4 n5"; phone $NEW; two_devices; put a pin old; rounds 2 a $G b; sleep 1
{ echo new; head -c 70000 /dev/zero | tr '\0' x; } >new; put a pin --file new
for i in $(seq 20); do put b "note$i" x; done
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; wake a
k a abandon --former >/dev/null || die abandon
wipe_relays; rounds 3 $NEW a                           # b has slept through the edit
if [ "$CONTROL" = 0 ]; then                            # the trigger, as in "Each copy is checked when it arrives"
  for _ in 1 2; do sleep 1 | k b serve --metered --until-stdin-ends >/dev/null 2>&1; wake $NEW; done
  k b succeed --partial >/dev/null || die partial; [ "$(values b pin)" = old ] || die "no late copy"
fi
rounds 3 b $NEW a
nth() { k a get pin --history --nth "$1" | jq -r '.base64|@base64d' | sed -n 1p; }
want "the latest" "$(nth 1)" new
sleep 1; put a pin mistake; rounds 2 a $NEW
echo "history: $(for i in 1 2 3; do nth $i 2>/dev/null; done | xargs)"
want "what the mistake has replaced" "$(nth 2)" new
exit "$BAD"
