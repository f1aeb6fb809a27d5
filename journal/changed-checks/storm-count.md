# The count after a storm's "caught up"

| Check | Was | Is | Why |
| --- | --- | --- | --- |
| `fleet machine`: a guardian that is told "caught up" holds its whole backlog | The end of its wake could cancel the count of its facts, which then stood as a violation. | The first count always finishes. Any fact that it lacks is a violation, as before. | A guardian that caught up in the last milliseconds of its wake was accused with nothing counted. |

One run reported this violation once, among 13,500 guardians of whom 4,379 ran out of time. That host had counted 92 of its 125 guardians as caught up,
and 98 had the whole backlog on their disks afterwards. The records do not name the accused one, so that fits a cancelled count and does not prove it.
[service-at-scale.md](../service-at-scale.md) has the later runs with the new check.
