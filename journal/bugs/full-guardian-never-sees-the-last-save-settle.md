# Two guardians never see the last save settle in an overfull journal

Open, and only partly traced. Found by the hostile simulator at ebc4f675: `edits` 77000104, "the views differ". Another commit may draw another story.

**How it shows.** The quota is 2 KiB, and wiped devices have brought the journal to eight times that. Four of seven guardians are left, which is just the quorum.
Two of them hold the last settled save as pending, and answer the relay's next fact with a final `Full`, every 20 s. The devices and the other two guardians agree. Nothing is lost.

**Likely cause.** A guardian's newest receipt replaces its earlier ones, and counts only where all that it names is held. One guardian has vouched for a fact that these two have no room for, so its receipt for the save before that never counts there.
It is the state of `known_issue_all_that_eight_offline_devices_accept_is_acknowledged`, in which a journal is past what guardians take on a device's word.
