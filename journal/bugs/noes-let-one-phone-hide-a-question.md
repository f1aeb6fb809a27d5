# Noes let one phone hide a question

**Promise.** docs/pushes.md: "A stolen phone cannot flood a friend, or hide another person's question."

**Trigger.** A stolen phone passes on two recoveries for each of four wards. An honest guardian declines them. Then Zoe, whom that phone does not guard, asks to recover.

**Expected** a push to Bob for Zoe. **Came** 8 pushes for the thief's requests, and none for Zoe.

**Cause.** relay/waking/needs.rs, `questions`: any `Stance` that names a request, also a no, wants it shown with its own author as `asker`. So the four held-back ones go out on the decliner's share.

**Repeats.** Each run. The build before it too: an earlier fix for 0.9.0 was incomplete. CONTROL=1 passes.

**Cure to try.** A no asks nothing, or a waiting question keeps its first asker unless another approves it.

Found by the tester of the fixes of relays (a model).

**Fix.** A no asks nothing. To keep a question's first asker was given up: a thief who passes an honest request on first would then hold it back.

**Test.** The case, in tools/cases/relays/.

**Cost.** If the only guardian who was handed a request declines it, the owner's devices get just a silent push. The first yes shows it.
