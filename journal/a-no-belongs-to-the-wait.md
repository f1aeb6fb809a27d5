# A no belongs to the wait

**Decision:** a guardian keeps a no under each wait that the question would end. A guardian that is seated after a wait is over asks its person. This tightens R17 and R18.

## The problem

A proposal's name changes with each commit, and [its no went with it](bugs/any-commit-erases-guardians-no.md). For a question that always needs a yes, that is harmless.
But the end of a wait is approved unasked once the devices consent, so there a forgotten no is a yes.

## Argument

The rule only withholds approvals, which the models of R6 to R10 allow at any time. A no can be given only once a wait is over. So a guardian that has held its seat since
before then knows every no of that seat, and any other must ask. A wait that a removal has made longer needs a second yes anyway.

`tests/agreement/consents/noes.rs` drives the production `Answers` through commits, overlapping releases, 20 other answers, restarts and new seats. It fails if a no is kept under its
proposal, as in 0.8.0, and if a late guardian approves by itself. The earlier model of consent had no guardian in it, and so could not see this.

## Options

| Option | Verdict |
| --- | --- |
| Newcomers adopt the noes that leavers have stated | A lost statement, or a leaver of 0.8.0, would allow the end. |
| Every guardian seated during a wait asks | A deletion would need second yeses after any large guardian change, though nobody could have said no. |
| One no stops everybody | That is a veto for one guardian, or for its thief. |
| Keep the no, and tell nobody | A device puts all due waits into one release, so one declined wait would block all later ones, unexplained. Guardians therefore state their barred waits, in topic 8. |
| A new field in the vault | It would take a new format. The list of answers holds tagged names, as a device's objections do. |

The first version judged from the guardians' statements whether a wait could be over. [That was wrong](bugs/newcomer-reviews-before-it-hears.md): a newcomer now needs each leaver's word too.

## Guardian changes

Noes stop an end while fewer than a quorum have no bar. A change keeps that true if each newcomer has a bar and the threshold does not fall. If it falls, everybody takes a bar.
Those bars go only on the word of a former quorum, each given after its author has the commit, which shows that the end was not stopped. A guardian that sleeps through a fall, or meets the next change
with that bar, keeps it until a yes. `tests/agreement/consents/changes.rs` checks this over two changes, and fails if those who stay take no notice.

The first version barred everybody after any change. It asked two more people in a plain replacement, where the newcomer's bar is enough.

## Homes of 0.8.0

Their noes name proposals. The end of each epoch can be derived again, and so can a release that is still open, so those noes carry over exactly. A release of a past epoch is gone.
A guardian that has any no at all therefore asks its person about each compaction whose wait is over at the upgrade. An approval that 0.8.0 has already signed stands.

## Cost

A save takes no further sync, byte or round trip. A guardian's vault grows by 33 bytes for a ward that has had a wait, and by 33 for each barred wait. A guardian states its barred waits when they change.
While any guardian bars a wait, the owner is shown a code, even if the others will make a quorum.

## What it does not do

A vault that is put back unnoticed, with its whole disk, forgets a no as it forgets a vote.
