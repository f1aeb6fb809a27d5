#!/bin/bash
# `changes last > next` must take what it printed last time, however many keys that lists and whatever their names.
source "$(dirname "$0")/../family.bash"
phone a; k a create >/dev/null || die create
for FORM in "" --json; do
  changes() { "$K" --home "$D/a" --quiet $FORM changes "$@"; }
  changes >first || die changes
  rm -rf notes; mkdir notes
  if [ $CONTROL = 0 ]; then                                                  # the trigger
    for i in $(seq 400); do : >"notes/$FORM$(printf %0200d "$i")"; done
    put a "$(k a changes | jq -r .token)" "a key that is a token"
  fi
  k a import notes >/dev/null || die import
  changes first >last || die "the long listing"
  put a note text
  want "the keys since the listing $FORM" "$(k a changes last 2>&1 | jq -c '.error.message // [.keys[].key]')" '["note"]'
done
exit $BAD
