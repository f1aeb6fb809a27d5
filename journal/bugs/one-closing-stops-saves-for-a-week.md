# With the home down, one closing stopped all acknowledgements for a week

**Found by** the tester of the fixes of agreement (a model). It broke P11, and came with [the guardians' warnings](../guardians-vouch.md).

**How it showed.** The home was down, all phones used a spare, and Ann ran `replace-key`. One guardian had slept for a week, so its words had lapsed, and it closed at once. Ann's next note stayed pending for a week.

**Cause.** The other four waited to warn the home before their closings. Having seen a closing, they could vouch for nothing of the seat that leaves, which was Ann's only one.

**Fix.** The [accept waits for the warning](../guardians-vouch.md#the-wait-moved-to-the-accept), and no closing does. So nobody closes until a quorum can.

**Tests.** `saves_go_on_while_a_new_key_waits_for_the_home_though_some_words_have_lapsed`, and the case of this name.

**Cost.** Look-ups are doubted from the first accept on, which is two wakes sooner. A guardian that promises and accepts in one wake signs two votes.
