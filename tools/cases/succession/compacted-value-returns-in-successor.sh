#!/bin/bash
# A successor gets no value that one of its devices had replaced or deleted, also if a compaction has dropped it there (R20).
source "$(dirname "$0")/../family.bash"
two_devices; put a pin old; put a secret gone; head -c 1M /dev/urandom >film; put a film --file film; rounds 2 a $G b
# The tablet b goes into a drawer.
put a pin new; k a delete secret >/dev/null; k a delete film >/dev/null; put a other 1; rounds 2 a $G; wake a
if [ $CONTROL != 1 ]; then
  k a compact >/dev/null || die compact; rounds 2 a $G; say_yes a $G
  for DAY in 1 16 31 32 40 41; do rounds 2 a $G; say_yes a $G; done
  [ "$(k a space | jq '.used_bytes < 500000')" = true ] || die "no release: $(k a space)"
fi
export DAY=42; rm -rf a/data; rounds 3 a $G; wake a      # a fetches the journal afresh, as a new phone would
[ "$(values a pin)/$(values a secret)" = new/ ] || die "a has not caught up"
show b succeed; refound b a; rounds 4 b a $NEW; show a succeed; show b succeed; rounds 2 a b $NEW
for p in a b; do show $p sync; show $p orphans; want "$p: pin" "$(values $p pin)" new; want "$p: secret" "$(values $p secret)" ""; done
exit $BAD
