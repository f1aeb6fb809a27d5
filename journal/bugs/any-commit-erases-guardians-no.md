# Any commit erased a guardian's no

Case any-commit-erases-guardians-no, found by a tester of 0.8.0 (a model). Its siblings were found by its fixer (a model), one of them from a reader's suspicion.

**How it showed.** Five guardians declined the end of a deletion. The device then consented, and weeks later proposed a routine compaction. After that commit the guardians approved
the end by themselves, and the identity was erased. A declined release went the same way. So did a no after 16 later answers, and one whose guardian was replaced.
And `decline` succeeded for a proposal that the phone had already approved by itself.

**Cause.** The no was kept under the proposal's hash, which covers the prior state, in a list of the last 16 answers.

**Fix.** [A no belongs to the wait](../a-no-belongs-to-the-wait.md). No answer to an open question is pushed out. A proposal that the phone has approved shows as approved, and `decline` is refused.

**Tests.** `tests/node/consent/noes.rs`, the model `tests/agreement/consents/noes.rs`, and `tools/cases/space/upgrade-keeps-noes.sh` with the program of 0.8.0.

**Cost.** None for a save. See the decision for the rest.
