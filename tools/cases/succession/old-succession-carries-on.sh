#!/bin/bash
# A succession that 0.9.0 has begun carries on in place from each stage and loses nothing, also while one device stays on 0.9.0 (R20).
export DAY K
OLD=$(realpath "$2")
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
ON_OLD="a b"; NEW="n1 n2 n3 n4 n5"
k() { local h=$1 program=$NOW; shift; [[ " $ON_OLD " = *" $h "* ]] && program=$OLD; "$program" --home "$D/$h" --json --quiet "$@"; }
short() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; return 0; }

# succession STAGE UPGRADED: 0.9.0 goes as far as STAGE, and then those devices upgrade.
succession() {
  local stage=$1 upgraded=$2 p
  rm -rf a b $G $NEW; ON_OLD="a b"; phone $NEW; two_devices
  for key in pin secret same; do put a $key old; done; head -c 200K /dev/zero >film; put a film --file film; rounds 2 a $G b; wake a
  edit() { put b pin new; put b fresh new; k b delete secret >/dev/null; k b delete film >/dev/null; short b a; }
  case $stage in
    withheld) edit; k a succeed >/dev/null || die succeed ;;
    taken-back) k a succeed >/dev/null || die succeed; edit; k a succeed >/dev/null || die again ;;
    no-room) # The pass stops as it takes copies back.
      head -c 3M /dev/urandom >film; put a film --file film; rounds 2 a $G b; wake a
      printf '\n[limits]\njournal_bytes_max = 8388608\n' >>a/phone.toml
      k a succeed >/dev/null || die succeed; edit; put b film new; short b a
      k a succeed 2>&1 | grep -q 'no room to set' || die "not refused"; k b delete film >/dev/null ;;
    new-founder) edit; ON_OLD=b; k a succeed >/dev/null || die succeed ;;
  esac
  refound a b; for _ in 1 2 3; do short a $NEW; done
  ON_OLD=$(for p in a b; do [[ $upgraded = *$p* ]] || echo $p; done | xargs)
  k a succeed >/dev/null || die "$stage: the pass after the upgrade"; for _ in 1 2; do short a $NEW; done; short a
  rm -rf out; k a export out --history >/dev/null || die export
  for key in pin secret; do want "$stage, $upgraded: before b joins, a has the old $key" "$(grep -rlx old out | grep -q $key && echo yes)" yes; done
  for _ in 1 2 3; do short b $NEW a; done
  for p in a b; do k $p succeed >/dev/null || die "$stage: $p"; done; for _ in 1 2; do short a b $NEW; done; short a b
  for p in a b; do
    want "$stage, $upgraded: $p shows" "$(values $p pin),$(values $p secret),$(state $p film),$(values $p same),$(values $p fresh)" "new,,not_found,old,new"
    want "$stage, $upgraded: $p's orphans, and its abandon" "$(k $p orphans | jq '.orphans | length') $(code $p abandon --former)" "0 0"
  done
}
for run in ${RUNS-withheld:a withheld:b taken-back:ab taken-back:a no-room:a new-founder:a}; do succession "${run%:*}" "${run#*:}"; done
exit $BAD
