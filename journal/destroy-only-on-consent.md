# Destroy only on consent (R17, R18)

**Problem.** Guardians approved a release or the end because they had heard no objection. Each way to lose an objection was a way to lose data, and 0.7.0 had
a mechanism for each that was found: doubts, the objections of the last 64 seats, a week for a silent mailbox, and reading former mailboxes. Five cases on the real
programs and three tests still failed. A thief alone with the only device needed no lost message at all, and neither did one who removed the other device first.
A guardian that had resigned dropped what could be the last copy after 30 days.

## Options

| Option | Result |
| --- | --- |
| One more mechanism for each lost cancel | 0.7.0's way. Nothing helps if every mailbox is wiped, since guardians then hold just what they would hold with no cancel. |
| A yes before every release | 0.5.0's rule. It stopped ordinary people at the quota, because nothing told them to ask. |
| Consent of all current devices, and nothing else | The model refutes it three ways: the thief removes her device, seats his own, or relies on a tablet in a drawer. |
| **Consent, a test of use, and a second yes where consent is lacking** | Chosen. The rule is the 6 lines of `Case::has_consent`, which guardians, devices and the model all run. |

The model is `tests/agreement/consents.rs`. No objection ever arrives in it. Dropping any one of six conditions breaks a property: that every device consents, that a cancel withholds
consent, that no seat was lost, that a witness was seated by the last guardian change, that it was used, and that there are two.

## What attacking the rule changed

| Hole | Closed by |
| --- | --- |
| The owner removes the thief's device on day 85, and the proposal is lost. Her own device then consents. | A device withholds consent while it has a removal open. |
| A consent in advance names the epoch that the deletion would begin. A compaction can win that epoch. | It also says that it is for a deletion. |
| A flag for "final" would fit a thief's later deletion, if the device slept through a cancel. | The vault holds the one epoch, and no flag. |
| A guardian says no after a call from the owner, and the stolen phone then consents. | A no stands until the person changes it or the epoch ends. |
| Her device tells her to read out the code of a thief's release. | It gives a code only for waits that it has checked and consents to. |
| A thief removes her device and seats one that claims the same phone. The old list of objections hid hers as "added again". | The question lists seats, and not phones. |
| Old stores hold objections that no replica now takes, so their digests would never match a newcomer's. | A journal leaves those out as it is loaded. |
| One device at a low rate fills all 64 places with tiny compactions that are never released. When she turns busy, nothing has served its wait. | Small compactions stop at 16. The others take a 64th of the quota each, so places last beyond three fifths. |
| `compact` frees the bodies, but leaves the unasked compactions waiting, and they fill the places. | A device also asks when 64 wait. Without that, a save was refused in week 179. |

## How often one device asks

`tests/node/consent.rs` runs ten years with a quota of 256 units, 50 of them live. The owner answers a week after she is told. No save was refused.

| Overwrites | Times asked in ten years |
| --- | --- |
| 1 unit a day | 74 |
| 0.06 a day | 2 |

The first guess was three times a year at 1 MB a day. It left out that 97 days of overwrites are always still waiting: a release at three fifths leaves 147 MB of 154, and the device
would ask again each week. So it rests for 90 days after a release that took yeses, unless four fifths are used. Each round then frees about 45 MB. Resting until nine tenths would make
that about five times a year by the same sum, but leave her 25 days to reach three people, where she now has 50.

## Wrong guesses

- The rule that a wake with an open cancel needs every shared mailbox looked obsolete. It stays: a guardian who is asked again should see the objection.
- Giving up on a check only while the index is whole let a thief's fact under a future key hold every later compaction back.
- A device that is added later never counts until a guardian change. That is the usual way to get a second device, and two old cases met it. `space` and the manual say to run `guardians deal`.

## Resigning

A notice has no timer. A guardian stays until it is replaced. A phone that only waited for a seat leaves once a later commit has passed it over, since until then a change that it confirmed can still win.
`resign --drop` first tells the owner, whose `health` would otherwise count the guardian for days. A second call drops at once, so that dead relays trap nobody.

## Cost

Someone with one device needs yeses to get space back, and deleted values stay until then. Guardians see the question about a deletion from the end of its wait until the last device has woken.
A cancel from two generations ago is no longer kept, but its release needs a second yes, and the question names the removed device.

## What a tester (a model) then found

| Find | Fix |
| --- | --- |
| A cancel was refused when the chain had no room and a wiped relay showed no wait. The device later consented. | The vault keeps it as an objection. Waiting for proof that nothing waits would have blocked the guardian change that makes room. |
| A cancel stopped blocking second yeses once its device's new key won. Dropping the word of old keys had gone too far. | An earlier key counts until a later one has spoken. |
| Approvals from 0.7.0 ended a wait, and the cancel gave no warning. | A cancel is also late if the device sees an approval, or if the wait was over at the upgrade. |
| `resign` after `resign --drop` said that it keeps the data, and dropped it. | It takes the drop back. |
| Three resigned guardians showed as a lost quorum. | Those that keep their copy leave the margin at none to spare. |
