# A cancelled guardian change could get its yeses for good

Suspected by a reader of 0.8.0 (a model), and shown by its fixer (a model) on real nodes in memory.

**How it showed.** The owner cancelled a change that had no newcomer. Her guardians went on being asked about it until some other commit came.

**Cause.** The device ended the epoch only for the sake of newcomers, and only if its queue was empty.

**Fix.** It proposes a rotation for any guardian change of its own that no open operation stands for, and does so before it asks for other yeses.

**Test.** `guardians_are_not_left_asked_about_a_cancelled_change`. **Cost.** One commit for each cancelled change, and none for a save. A change that already has its yeses may still win.
