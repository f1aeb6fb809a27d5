# Phones whose commands run on day $DAY, and what people do so that a wait can end.
for it in json days lists; do source "$(dirname "${BASH_SOURCE[0]}")/../../../known-issues/faults/$it.bash"; done
say_yes() { local o=$1 code; shift; wake $o "$@"; for code in $(k $o requests | jq -r '.requests[] | select(.subject != "recovery").id'); do for g; do k $g approve "$code" >/dev/null; done; done; rounds 4 "$@" $o; }
deal() { k $1 guardians deal >/dev/null || exit 2; rounds 2 "$@"; say_yes "$@"; }   # from now on, all present devices count
use() { for h; do k $h list >/dev/null; done; }
