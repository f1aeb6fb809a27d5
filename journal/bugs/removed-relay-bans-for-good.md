# A holder of `service.key` can ban a journal for good
- **Found by:** the tester of connectors (a model).
- **Showed:** an order with the highest `given_ms` banned a journal. `ban --lift` exited with 0, and the journal stayed banned.
- **Cause:** the order's time became the ban's number unchecked, and no number is above the highest. `is_obeyed` compared only numbers.
- **Fix:** an order's time counts up to 2^48 ms, which leaves nearly all numbers for later orders. `is_obeyed` also demands that the journal is as ordered.
- **Rejected:** refusing times that are far ahead of the relay's clock. A relay with a wrong clock would then refuse every ban, or take any.
- **Test:** `an_order_with_the_latest_time_can_be_undone`, and the case of this name.
- **Cost:** none.
- **A highest number that was stored before this** still could not be passed. So numbers now have 128 bits, and those that fit 64 keep their bytes (`a_ban_with_the_highest_number_that_an_earlier_release_could_store_can_be_lifted`).
  Reading high numbers as lower ones was rejected, since any such rule has a highest number too. A twin of 1f96463d cannot read the slip of that one journal once its ban is lifted, so upgrade all three first.
