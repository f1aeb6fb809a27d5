**Fix.** Those offers wait until the third is in time again. They are dropped only if it has no link or is unsure, since it then makes a tour anyway.

**Test.** `news_goes_round_a_broken_link_though_the_third_has_just_paused`.

**Cost.** While one relay is slow, its twins each keep up to `TWIN_UNSPREAD_MAX` offers in mind. Any more wait for the tour.
