# The hot keys of 0.10.0

Two recorded workloads ran on the release build of 062c1dbe, each with the seeds 12000 to 12099, and one thread.
Their checkers were written for 1f96463d, and are not in this repository. A model that wrote none of the code traced each failed run from its record.

| Workload | Held | Failed | Requests | Writes | Faults |
| --- | --- | --- | --- | --- | --- |
| **Load:** several devices edit a few keys amid faults, and guardians then recover them. A third of the runs each had separate relays, one cell and two. | 96 | 4 | 181,735 | 20,567 | 1,782 |
| **Succession:** such edits, then a successor that every device joins. | 98 | 2 | 55,640 | 4,343 | 30 |

All six failures come from two mistakes of the checkers. None is a bug of the product. The checkers were left as they are, and no seed was run again.

## A killed batch had already deleted the value

Each failure of the load says "an acknowledged value is under neither name". A phone was killed amid `apply`, after it had stored a batch that deleted the value.
That batch settled, and so the value was rightly gone. But the call had returned no ids, so this rule never counted the delete as settled, and blamed a later pending batch of the same key.

| Seed | Values | Killed batch | What shows that it had settled | Blamed batch | Judged view |
| --- | --- | --- | --- | --- | --- |
| 12014 | v10, v12 | #248 | Its put of v25 is acknowledged at #299. | #498 | #504 |
| 12066 | v115 | #1033 | Its put of v121 is acknowledged at #1111. | #1234 | #1236, #1239 |
| 12076 | v10, v13 | #192 | It has two deletes and no put. At #210 both keys lose their settled values, and the phone's pending facts fall from four to the blamed batch's two. | #199 | #210 |
| 12082 | v151, v152 | #941 | Its put of v156 is acknowledged by #986. | #970 | #986 |

A copy of the checker that counts such a delete as settled once a put of its batch is finds nothing in 12014, 12066 and 12082. That cannot help 12076, which was judged by reading.

## The founder synced after its last view

Each failure of the succession says "the draft lacks a value". The rule compares the draft with the founder's last view of the former identity.
In both runs `succeed` was refused, since the metered founder lacked saves that it knew of. The workload then synced and tried again, but took no new view.

| Seed | View | Sync | What that brought | The draft |
| --- | --- | --- | --- | --- |
| 12009 | #264 | #268 | The acknowledged v24, which had replaced v19, v21 and v23 | It has v24 alone. [R20](../docs/protocol/succession.md#r20-a-successor-copies-and-ends-nothing) copies "each key's values without their history". |
| 12043 | #221 | #224 | Another device's pending deletes of its own v24, which was never acknowledged | It has the founder's v23, and a delete as an orphan. Of the writes that are not firm, [only each seat's last](corner-cases/succession.md) becomes one. |

A short script played both stories on the real program, with the same result on 062c1dbe and on a build from before the last fixes.
It also had the other device delete an acknowledged value. The draft kept that value, and listed the pending delete as an orphan.
