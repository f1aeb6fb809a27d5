# One copy of a phone kept another from catching up

**Found by** `fleet hostile --kind moves`, seed 12000048.

**How it showed.** Two phones ran copies of one home, and their relay was over half full. The older copy never caught up, and members refilled the mailbox each time that it asked.

**Cause.** A mailbox notes what a member holds by its key. The newer copy's word let it forget each refill before the older one had fetched it.

**Fix.** The mailbox remembers how much it has offered the last member for which it started again (`relay/copies.rs`). If that key says that it holds more, and then makes it start again with no more than was offered, it has two copies.
From then on the key's word counts only within what was offered. That ends once it has caught up, or two days after the older copy's last question.

An earlier idea applied that rule after the first start. A relay would then have waited for each restored phone that had caught up through its other mailbox. Such a phone never goes back a second time.

**Test.** `a_copy_of_a_phone_catches_up_through_a_small_relay_while_the_original_wakes`.

**Cost.** One refill is still wasted. If the older copy goes away, the mailbox keeps its facts for two more days. A start for another member takes the note's place, so that one more refill is wasted.
