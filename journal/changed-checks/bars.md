# Checks that changed with bars

[Every removal now ends in a commit](../bars.md). These checks demanded that a removal which finds no seat is refused, or counted the commits without the bar.

| Check | Demanded | Demands now |
| --- | --- | --- |
| The case `later-addition-taken-for-unwanted` | An addition goes ahead once the other device's removal has been refused. | That removal is open until its bar wins. An addition from before then is refused, and one from afterwards is done. |
| `a_removal_withdraws_an_addition_that_is_queued_or_has_lost_its_epoch`, `a_removal_on_a_phone_that_is_online_stops_an_addition_that_has_lost_an_epoch` | The removal is refused, and nothing is committed. | It is done, and its bar is the only further commit. |
| `a_removal_takes_the_adding_of_its_device_along` | A proposed addition wins, and the removal follows it. | Guardians that have the bar never approve the addition, so the phone gets no keys. |
| `another_devices_addition_that_has_lost_an_epoch_does_not_outlive_the_removal` | One commit, or three if the addition is out again. | Two in both cases: the rotation and the bar. |
| `an_addition_that_is_done_before_its_device_hears_of_the_removal_is_undone` | The removal is refused while the phone has its seat, and the tablet is added again before the remover wakes. | The removal stays open, and is done before the tablet is added again. |
| `an_older_data_folder_does_not_change_whether_an_adder_had_heard_of_the_removal` | To have heard the letter is enough. | The adder must have heard the bar's commit. |

**A second reading** found each as strict about the new rule, but two things had lost their check. Both have one again.

- That a removal follows its own device's addition if that wins. With a bar, no test's addition won any more. `a_removal_follows_its_own_devices_addition_that_a_quorum_had_approved` has one win.
- That to have heard the letter is enough, which still holds for a remover of 0.9.0. The case `addition-after-old-removers-letter` checks it.
