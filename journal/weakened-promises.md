# How the 28 weakened or contradicted promises of 0.8.0 ended

A reader (a model) listed 18 promises that 0.8.0's manual had weakened, and 10 places where it contradicted itself. We held each against the code, its tests and the open cases.
**Kept** means that the stronger promise holds again, and the manual says it. Whatever is still broken has a row in the [known issues](../docs/known-issues.md), unless it says **by design**.

## Weakened

| No. | Promise | How it ended |
| --- | --- | --- |
| P10 | The five promises hold whatever happens. | Open, for as long as a known issue breaks one. |
| P23 | Both facts survive a snapshot. | [Narrowed](bugs/joined-stretch-hid-a-later-save.md). It now also takes a new key, and a device that misses that. |
| P24, P54 | A large value holds up no small save. | [Open](bugs/note-waits-behind-film.md) once a note replaces it. Both cures could lose or bring back data. |
| P26 | A file copy of a vault never signs. | Kept [after a power cut](bugs/unsynced-name-hides-a-copy.md). Open only for what earlier releases left: a seat on a file system with no birth times, and a hard link that comes without its lock. |
| P45 | Memory does not grow with history. | By design, it grows by 150 bytes a log. A journal has at most 65,535 of those. |
| P50 | A full journal answers `full`, and deletes fit. | [Kept](bugs/two-devices-overfill.md) for two devices and for deletes. A save can still stay pending after a snapshot or a lost folder. |
| P53 | At most 5/4 of `total_bytes_max`. | Kept for [several relays and cells](bugs/service-passes-its-limit.md), and for [imports](bugs/import-ignores-total-bytes-max.md). Open for a relay that cannot reach a cell which others fill. |
| P57 | 99.9% catch up within 10 s. | Open. It is a matter of speed, on which this release did no work. |
| P60 | A stranger cannot learn a roster. | By design, [both ids open the commits](bugs/both-ids-open-the-commits.md), as does the journal's id once it is deleted. A test now shows that they open no fact or name. |
| P63 | A removed device gets no write acknowledged, and reads nothing later. | Narrowed for [a late guardian](bugs/closing-names-a-thiefs-write.md). Open for [a dealer with a guardian's vault](bugs/dealer-keeps-the-secret.md). |
| P65 | A removal revokes the phone's seats. | Kept [for a late seat](bugs/late-seat-is-revoked-a-day-late.md). [Narrowed](bugs/revocation-goes-to-old-relays.md) for a ward who has moved to other relays. |
| P73, P81 | A cancel stops a compaction or deletion. | [Open](bugs/late-cancel-says-done.md) once that device's consent has left. The cancel now exits with 5 then. |
| P80 | A deletion erases the data on every relay. | Kept for a bucket with versions. [Open](bugs/deleted-ciphertext-stays.md) for PostgreSQL's free space and log. |
| P96 | `wait` exits with 1 for lost saves. | By design once for each loss, or it could never succeed again. Later runs and `status` still give `lost_facts`. |
| P101 | A failed save leaves nothing. | Kept for every error but [the new `unknown`](bugs/failed-save-may-have-saved.md). After that one or a kill, nothing can tell. |
| P106 | `export-stale` writes all that the phone holds. | [Kept](bugs/full-disk-stopped-parked-reads.md). |
| P118 | Large values cross a metered link only for a small save or an agreement. | By design, they also do for a guardian's lost copy and a mailbox's refill. Both pages now list the same cases. |
| P124 | A relay can be restarted at will. | Open if the other then fails. It cannot know what it has missed, so `sync` fails and saves go on. |

## Contradicted

| No. | About | How it ended |
| --- | --- | --- |
| 1 | Copies of a vault | `cli.md` keeps the promise, and points to the two cases that are left of P26. |
| 2 | A removed device's writes | The table in `guarantees.md` keeps the promise, and points to where P63 is still broken. |
| 3 | Who reads the commits | All three pages say that the journal's id and the identity open them. |
| 4 | Metered links | `embedding.md` has the refill too. |
| 5 | Lost data folders | Both were half right: 32, or 16 with large values. `a_seat_has_logs_for_32_data_folders_or_for_16_with_large_values` counts them. |
| 6 | From whole to done | The pages were brought in line earlier. |
| 7 | Memory and history | Both pages say 150 bytes a log. |
| 8 | When `compact` frees space | Each page names the devices' consent beside the 30 days. |
| 9 | A database's memory | The page and the settings were brought in line earlier. |
| 10 | A relay's connections | The same. |

## Two defaults

| Known bug | How it ended |
| --- | --- |
| K62: a fleet's first machine gave out its passwords. | [Fixed](bugs/fleet-gave-out-its-passwords.md), with no way to turn that off. |
| K63: without `vault_key`, a vault's backup holds its keys in the clear. | No promise is broken: only a sealed vault and the data folder are promised to give no key away. `a_sealed_vault_hides_its_blob_needs_its_key_and_notices_a_copy` shows both kinds of vault. The bindings refuse a plain one on Android and iOS. Elsewhere the library has no place for a key that a backup would not take along. |
