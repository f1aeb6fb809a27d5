#!/bin/bash
# In a journal that is full of one key's pending drafts, an attempt to delete that key must leave room for other deletes.
source "$(dirname "$0")/../family.bash"
phone a b $G; for h in a b $G; do printf '[limits]\njournal_bytes_max = 131072\n' >>$h/phone.toml; done
found a $G; add_device a b; rounds 4 a b $G; wake a b
put a old-letter-with-a-name-that-is-as-long-as-that-of-a-rider-or-even-a-little-longer-than-that text; rounds 2 a $G b
while k a put note "$(printf %0400d 0)" >/dev/null 2>&1; do :; done; wake a b
[ "$(k b status | jq '.own.pending_facts > 200')" = true ] || die "too few drafts"
[ $CONTROL = 1 ] || show b delete note                                       # the trigger
rounds 2 $G a b
for key in $(k b list | jq -r '.keys[].key'); do want "the exit code of a delete" "$(code b delete "$key")" 0; done
exit $BAD
