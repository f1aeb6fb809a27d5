# What counts as a loss in a bucket, and what counts as progress

Two rules were wanted. Only a clear "no such object", seen twice, or a wrong hash is a loss. A transfer fails only when it makes no progress.

## Errors that single out one object

Three such errors in 6 s counted as a loss, because [an object that its server cannot read](bugs/unreadable-object-never-refilled.md) kept a photo pending for good.
So a fault of a few seconds cost a phone 4 MB.

| Option | Outcome |
| --- | --- |
| No error ever leads to an upload | The plain rule. An object that is answered only with 500 keeps its saves pending until the operator deletes it. |
| An answer that gives no byte is a loss, at its third time | Built first, so that SeaweedFS's rotten object was refilled in 6 s. But a server that cut each object's body for 20 s had all 3 objects of a photo counted as missing. |
| That, but only while another object reads | It is still a guess, and a second rule. |
| **Chosen:** every failure, after a long wait | Below. It also refills an object that never answers, whose saves used to stay pending for good. |

- A read that breaks off is resumed for as long as it gains a byte.
- Any failure is unknown, be it an error, no byte or no answer. It is tried with the hauls' back-off. It counts once in two minutes, and only with a good probe. At nine, members are asked for a second copy, by the same refill as for a loss.
  The object is still tried, and the request is taken back when it reads. So an upload is needed only if the errors last for over 16 minutes and a member wakes before they end.
- The counts are in memory. A restart begins them again, and leaves a request standing. So does a twin that has heard of the request, since twins take each other's word.
- It costs an object that is really damaged, and shows that by a status, by `EIO` or by breaking off, about 17 minutes in place of 6 s.

A doubt now lasts long, so it must hold up nothing else. A failed read of a thin object no longer ends its haul, and new chunks do not wait out a pause of up to 128 s that other work has earned.

## Which 404 is clear

The relay was run against servers on loopback that check signatures: with TLS, behind proxies, by a host's name, and while its key changed. Two orders made a phone upload again.

| For 10 or 20 s, gets of objects had | Uploaded of 9 MB | Now |
| --- | --- | --- |
| A gateway's own page with the status 404 | 9.0 MB | A 404 shows a loss only if it is empty, or has an S3 code other than `NoSuchBucket`. |
| A redirect to a server that said 404 | 3.9 MB, and that server got the session token | No redirect is followed. |

The probe takes any 404. So a server whose every 404 is a page of its own still has a lost object refilled, after the long wait.

## A put's progress

| Option | Outcome |
| --- | --- |
| Pieces that report when they are dropped | The S3 client keeps all pieces until the end. |
| Only the kernel's `TCP_USER_TIMEOUT` | A server that takes all and never answers would hold the put for good. |
| `TCP_NOTSENT_LOWAT`, to keep the kernel's buffer small | The HTTP client does not show its socket. An own connector would have to redo TLS, proxies and redirects. Not built. |
| A second put beside one that seems to stand still | The two share the slow path. By arithmetic, a put that needs 200 s would end after about 900, and with doubling alone it ends after 425. Not built. |
| **Chosen:** note when the HTTP client takes each piece of 8 KiB | It needs an HTTP client that is built here, which also lets pushes and the bucket share one resolver. |

The last pieces lie in buffers, so a put may stand still for 15 s and for as long again as it had been moving.
On loopback the kernel takes megabytes at once, and a folder shows nothing. A peer that has taken every byte and is slow looks just like one that hangs. The doubling of the wait stays for those, and so does a narrower known issue.
Eight puts of 3.9 MB through a loopback server that reads 10 Mbit/s still need it: in one run they took 74 s, and the path carried 91 MB. No real slow uplink was measured.

## Checks

`a_put_on_a_slow_path_gets_through_in_the_end` allowed nine tries, and `a_put_fails_only_when_it_makes_no_progress` allows one.
[The changed checks](changed-checks/errors-of-one-object.md) has the others.
