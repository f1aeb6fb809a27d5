# A look-up missed a rival chain that was shorter than `earlier`

Known bug K53, found by reading.

**How it showed.** A server had verified three commits. A mailbox held another first commit, which guardians had signed too. The look-up called that mailbox behind, and did not fail as `refused`.

**Cause.** An inquiry asked only from the last known commit on, and the state had nothing to compare an earlier one with.

**Fix.** The state keeps 8 bytes of each epoch's mark, for the last 4,096 epochs. A mailbox that has not reached the last known commit is asked again from the genesis.
A state of 0.8.0 gets its trail from the first mailbox that shows the whole chain.

**Test.** `a_chain_that_differs_is_an_error_though_it_is_shorter_than_the_earlier_one`.

**Cost.** The state grows by 11 characters a commit, up to 44 KB, and 0.8.0 cannot read it. A mailbox that is behind costs a second link, and a check of its whole chain.

**Given up.** Fetching the longer chain again from the other mailbox needs no state, but fails just when both hold the rival.

**Left.** A rival that ends over 4,095 commits before `earlier` is only doubted. It changes no key. A state of bounded size cannot vouch for every epoch.
