#!/usr/bin/env bash
# `list --pending` must show each key with a value or a delete that is not acknowledged, also if that delete is an orphan.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G=(bob cy di ed flo); phone ann tablet "${G[@]}"; found ann "${G[@]}"
add_device ann tablet; rounds 3 ann "${G[@]}"; wake tablet ann
k ann put will precious >/dev/null; rounds 2 ann "${G[@]}" tablet
k tablet delete will >/dev/null || exit 2; k tablet put note milk >/dev/null || exit 2
if [ "${CONTROL:-}" != 1 ]; then
  k ann devices remove tablet >/dev/null; rounds 4 ann "${G[@]}"; wake tablet
  [ "$(k tablet orphans | jq -c '[.orphans[].key] | sort')" = '["note","will"]' ] || exit 2
fi
want "the keys that are not acknowledged" "$(k tablet list --pending | jq -c '[.keys[].key]')" '["note","will"]'
exit $BAD
