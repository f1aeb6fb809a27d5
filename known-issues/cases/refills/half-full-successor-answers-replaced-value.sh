#!/bin/bash
# In a successor that is over half full, `get` and `export` still give the value that the former identity showed, and not the one that it replaced (R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
phone a b $G; for h in a b; do printf '\n[limits]\njournal_bytes_max = 8388608\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G
[ $CONTROL = 1 ] || { head -c 4500000 /dev/urandom >film; put a film --file film; }   # the trigger: 54% of the quota
put a pin old; rounds 2 a $G b; wake a
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW
put b pin new; wake b a                                # the tablet has not joined, and is lost after this
k a succeed >/dev/null || die again; rounds 3 a $NEW; wake a
k a abandon --former >/dev/null || die abandon
echo "values: $(values a pin)"; show a export out
want "get" "$(k a get pin | jq -r '.base64|@base64d')" new
want "export" "$(cat out/pin)" new
exit $BAD
