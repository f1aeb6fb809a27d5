# A compaction fails its check only when its release is due

Open, and only partly traced. Its seed is an expected failure. Found by the hostile simulator at 062c1dbe: `--cells --kind renames --seeds 36000515`. The seed passes at 6ebbfb12, with another story.

**How it shows.** A device still holds nine replaced values after 130 calm days. No value is lost, and no answer is wrong.

**What happened.** Space is released on days 156 and 174. On day 204 the next release is due, and four compactions wait. One fails its check, both devices object, and their cancel ends all four.
A new compaction names as many bytes on day 234, but its 90 days outlast the story.

**Cause.** A device checks a compaction again before it proposes the release (`release` in node/owner/space/compact.rs), and objects if that fails. A print shows that it did fail. Why `Survey::allows` says no is not traced.

**Wrong guess.** That it was the new cancel of [a wait in vain](new-seat-leaves-a-wait-in-vain.md). A print shows that this rule never applied.
