# Following the manual

**Problem.** The manual had just been halved, and little of the result had been read against the program.

**Method.** A model that had not seen the code followed the README and docs/ literally, with the development build of 1f96463d, on loopback.
It set a cell up by hand, killed a site, replaced a relay, added a cell, balanced, removed it again, banned a journal, backed up and restored,
also after losing every relay. It then wrote a password app in Python, with a draft's backup, guardians, `apply`, `changes`, `waits_for`, a recovery and `same_person`.
By then it had read `story.py` and the bindings' definitions, to which the manual links, and the source of `service init`.
Afterwards it followed the mended steps twice, with a folder and with rclone's S3 server, and ran `--lost all`, a recovery and a move from the command line.

No step lost data. Every command that the README gives for trying the program worked as typed.

## Stumbles that the program caused

| Stumble | Now |
| --- | --- |
| Once a relay's folder has been moved to its machine, a later `init` writes it again without `own.key` or data, and said "Move it to that machine". Done literally, that replaces every running relay's folder. | `init` names the folders to move, and those from which to copy only `relay.toml`. |
| That advice also read "a folder of its name in .." for the present folder. | Gone with it. |
| The example's `operator = "OPERATOR_KEY"` gave "Invalid string length", and `--operator abc` "Odd number of digits". | Every key and id gives "a key or an id is 64 hex digits". |
| A save in a draft advised `kinfold sync`, which then exits with 4. | It advises `kinfold backup`. |
| An empty `service.toml` was called "a relay's settings". | The error names the missing `sites`. |
| `--help` lacked exit code 8, and offered a relay's settings to `init`, `balance`, `move` and `restore`, which refuse them. | Mended. |

For `init`, the other option was to name the relays that the layout has just gained. That says nothing after a run that was killed and repeated, while a folder's `own.key` is right every time.

## Stumbles that the manual caused

| Page | Stumble |
| --- | --- |
| cells.md | It did not say where `OPERATOR_KEY` comes from, or that phones then need passes. |
| | "Add a bucket" led to `[bucket]`, which a description refuses: it is `[settings.bucket]`. A relative `folder` gave each relay a bucket of its own. |
| | The example's ports collide on one machine. |
| | "Best as a signed list" had no steps. A relay does not start without the file that `relay_list` names, and relays.md said only that a bad one is passed over. |
| | "Partition", "whole", "confirms" and "generation" came before their meaning, or had none. |
| embedding.md | `same_person(acceptance)` takes the acceptance's text. |
| | It returned `None`, because Ben had accepted before he had an identity. "Must have named his identity" did not read as that condition. |
| | Under a signed list it raised `Io` until the phone was opened with `operator_key`, which no page named. |
| | guardians.md advises six guardians, but `Holders` has the threshold 3, so `found` refused them. A new `Holders` also has no waiting period. |
| | The only build for Python was an optimised wheel. `Pass::issue` is not in the bindings. |
| cli.md | A guardian that syncs before the owner's first sync is denied. |
| CHANGELOG.md | It had no step for `fleet hostile --service`, and "the first two" no longer pointed at anything. upgrading.md lacked the new unit and `connections_max`. |

## Files as people save them

Each file was saved again with one change, such as another encoding, other line ends or a pasted fence. None was misread.

| File | Variants | Read alike | Refused with the line or the cause |
| --- | --- | --- | --- |
| `service.toml` | 23 | 17 | 4, and the empty file above. `folder = ""` passes `init`. |
| `relay.toml` | 25 | 20 | 5 |
| A signed list | 25 | 18 | 7 |
| A backup key, and an operator's key | 10 each | 9 each | The empty file |

A backup key was also taken in lower case, with an `o` for a zero, with en dashes, in quotes and inside a sentence.

## Left as it is

- `service status` calls a cell whole while its relays cannot use their bucket. The log names the cause.
- An error in `[settings]` quotes the setting, but gives its line in the `relay.toml` that `init` would write.
- `folder = ""` counts as a relative path. A no-break space in TOML is refused with its line, but is not named.
- The error of `same_person` without `operator_key` speaks of spares, as a server's look-up does.
- Not tried: the wheel, systemd, DNS, Prometheus and Grafana, Kotlin and Swift. The alerts' names were only compared with monitoring.md.
