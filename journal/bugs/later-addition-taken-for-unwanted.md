# A later addition was taken for unwanted

**Found by** the tester of the fixes of agreement (a model). [An earlier fix](losing-addition-outlives-removal.md) caused both forms. A fixer (a model) found the first.

## A phone lost a seat that it was given later (fixed)

**How it showed.** The laptop slept on an addition of the tablet, and Ann's removal of the tablet was refused. The tablet turned up, and Ann added it herself. When the laptop woke, it removed the tablet.

**Cause.** The laptop stopped its own addition by queueing the phone's removal, whoever had seated the phone since.

**Fix.** It refuses just that addition. It removes the phone only if that very addition has seated it.

**Test.** `a_sleepers_unwanted_addition_costs_the_phone_no_seat_that_it_was_given_later`. **Cost.** One row on a device that adds another.

## An addition on a device that has not synced is refused (open)

**How it shows.** Both devices remove a mislaid tablet. The laptop's removal wins, and Ann's is refused. The tablet turns up, and the laptop adds it before it has synced.
That is refused. The reason that it gave was untrue, and now says that this phone had not heard of the other's removal. The case of this name shows it.

**Why it stays.** Let the laptop add the tablet first. The tablet is then stolen, and Ann removes it on her phone, which has not synced. Both devices, all guardians and all mailboxes hold the same in the two histories, but for their clocks.
In the second, the addition would seat the thief. `an_addition_that_had_not_left_its_device_does_not_outlive_the_removal` plays it.

| Cure | Why not |
| --- | --- |
| Count the addition as asked for when its own device's removal won | It seats the thief in the second history. |
| Compare the two phones' clocks | A wrong clock would seat him. |
| Undo the earlier fix | That seats him in plain use. Here the owner only has to add the tablet again, as she must under 0.8.0 if her own removal wins. |
