# The benchmark of a cell founds each journal where it saves

`relay cell` failed once in CI with "was answered Missed", and in 9 of 65 runs with 40 at once.

A print in each place that sends `Missed` showed the same one in five of five failures: a save came before what it rests on.
The benchmark founded every journal through the first relay, and half of its puppets then saved through the second, without asking first. Two relays confirm a founding, so the second could still lack it. The answer was right, and a phone would have gone on.

Each puppet now founds through the relay at which it saves. Any `Missed` is still an error. It then passed 88 of 88 runs with 44 at once. This has had no second reading.
