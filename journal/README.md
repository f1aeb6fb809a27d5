# Journal

One file for each design decision: the problem, the options that were tried, their numbers, and what failed. An entry describes the code of its day.
[bugs/](bugs/) has the cause of each bug, and [changed-checks/](changed-checks/) says why each changed test is as strict as before.
[corner-cases/](corner-cases/README.md) has the exceptions and tests of each rule of the protocol.
Each `.patch` is a design that lost its trial, and each script made a measurement. An entry names each of them.
Numbers such as P26, K4 and L8 are from working lists of promises, known bugs and suspicions, which are not in this repository. The known bugs were numbered afresh for 0.9.0.

## Saving and reading

- [One log for a device, or a lane for bulk](bulk-lane.md)
- [The order of photos and notes](order-of-photos.md)
- [What a byte of a large value costs](bulk-copies.md)
- [A draft's backup holds its values, and no key](a-drafts-backup.md)
- [Who carries a save: its origin, friends, or mailboxes](carriers.md)
- [No save vanishes without a word](edits-and-orphans.md)
- [A device's index: packed pages, filled by merging](index-pages.md)
- [An interrupted save leaves nothing behind](interrupted-saves.md)
- [A guardian with a long history](long-history.md)
- [How a write names its device's lost saves](naming-lost-saves.md)
- [Saves from a seat that was already lost](orphans.md)
- [Receipts: across a rotation, and before their facts](receipts.md)
- [The reducer: state that is read, not applied](reducer.md)
- [Retiring the logs below a base](retiring-logs.md)
- [Facts are stored and signed in runs](runs.md)
- [An index that shows no names](sealed-index.md)
- [A batch is one run](batches.md)
- [A write lists what it cannot descend from](lists-of-hashes.md), and [the checks that this changed](changed-checks/lists-of-hashes.md)
- [Testing riders and batches](testing-riders-and-batches.md)
- [Testing `changes`, `resume` and batches](testing-changes-and-batches.md)
- [A batch stays whole under another device's save, and in a successor](batches-that-stay-whole.md)
- [Asking what has changed](changes-since-a-token.md)
- [An export syncs once for a batch](export-in-batches.md)
- [A write ends a fixed set of writes](one-rule-for-values.md)
- [A sleeper sees one state, or is told that it does not](a-sleepers-view.md)
- [Suspicions about values, and what came of each](leads-on-values.md)
- [One set of ties carries writes over](carrying-writes-over.md)

## Agreement, seats and keys

- [An operation says whom it waits for](holdups.md)
- [A holder's seat says whose it is](pins.md)
- [A successor for a lost quorum](a-successor.md)
- [Agreement: who drives it, and whether it needs ballots](agreement-rounds.md)
- [Every removal ends in a commit](bars.md)
- [Junk behind the facts that closings name](tails.md)
- [A leaving device gets no facts](leaving.md)
- [Invitations with a signed role, date and quota](dated-invitations.md)
- [A deal waits for every guardian, for a week](deals-wait-for-everyone.md)
- [Default thresholds that outlast one snapshot](default-thresholds.md)
- [Names that relays cannot read, and that can change](encrypted-cards.md)
- [Revocations go to every address at once, and notes take turns](errands.md)
- [Naming a journal, and taking a seat in it](names-and-seats.md)
- [A yes fits one deal](one-yes-one-deal.md)
- [When recovered data opens](opening-recovered-data.md)
- [Reading once a recovery is whole](reading-when-whole.md)
- [A removal goes first](removal-first.md)
- [A guardian's stolen phone](revocations.md)
- [Sealing each deal to keys that older copies lack](seal-keys.md)
- [Signing in as the identity](signing-in.md)
- [Threshold signatures: BLS against FROST](threshold-signatures.md)
- [One liar does not stop a journal](two-closings.md)
- [A vote must not outlive its proposal](vote-grounds.md)
- [A successor copies only firm writes](firm-writes.md)
- [A look-up says "as of", and nothing waits for the home](as-of.md)
- [A wait counts only attested time, and lost waits need a second yes](attested-waits.md)
- [Attacks on words, heads and attested waits](attacks-on-look-ups-and-waits.md)
- [A last place for a removal](a-last-place-for-a-removal.md)
- [A joiner looks through its keys in steps](a-joiner-looks-in-steps.md)
- [A kept orphan is a copy, and what else a successor's orphans needed](kept-orphans-are-copies.md)

## Space and deletion

- [Deleting an identity](deleting-an-identity.md)
- [Destroy only on consent (R17, R18)](destroy-only-on-consent.md)
- [Counting every byte on a relay and a guardian](disk-bounds.md)
- [Orphans count against the reserve](orphans-leave-the-quota.md)
- [Bodies go after a second commit](release.md)
- [Room that a thief cannot use](room-for-recovery.md)
- [Space comes back by itself](space-comes-back.md)
- [Waits count only time that has surely passed](steady-time.md)
- [A quota for each writer of a seat](a-quota-for-each-writer.md)
- [A reserve for proven facts, and why it is not built](a-reserve-for-proven-facts.md)
- [Room for notes in a journal full of photos](room-for-notes.md)
- [A write goes in one compaction with all that its list hides](one-wait-for-a-list.md)
- [A share and a proof](a-share-and-a-proof.md)

## Disks, vaults and moves

- [A move copies first](a-move-copies-first.md)
- [Real flushes on Android](flushes.md)
- [One durable write for a small change](vault-log.md)
- [Moving a phone, and noticing a restored one](moving-a-phone.md)
- [No repair guesses what a write replaced](no-repair-guesses.md)
- [Scrubbing and repairing in short wakes](repair-in-steps.md)
- [What a phone may show and keep once its vault is suspected](stale-vaults.md)
- [Noticing damage: a checksum on every page](store-damage.md)
- [The store: SQLite, with a log that stays between opens](store-engine.md)
- [A phone's store: a log in front of a copy-on-write tree](store-tree.md)
- [Keeping the store and the vault in step](vault-binding.md)
- [Each vault format converts to the next](vault-formats.md)
- [Binding the vault to its folder](vault-folder.md)
- [The vault's sync, and telling it from a copy](vault-sync.md)

## Sync, and what a phone may claim

- [A ward's mailboxes, and gaps that time does not close](a-wards-mailboxes.md)
- [One home for each journal](one-home.md)
- [Stamps: noticing a mailbox that has gone back](stamps.md)
- [A service's addresses and old keys](a-services-addresses.md)
- [What a silent site costs a phone](a-silent-site.md)
- [Who serves, when a relay is slow](who-serves.md)
- [A slow cell slows down, and comes back](a-slow-cell.md)
- [A wire that can grow](a-wire-that-can-grow.md)
- [Catch-up: do each byte's work once](catch-up.md)
- [Telling the owner that a guardian has failed](failed-guardians.md)
- [Phones whose relay lists differ](finding-relays.md)
- [What `health` may claim](health-evidence.md)
- [What a phone need not sync, and a mailbox need not hurry](hearsay.md)
- [A window that grows, and turns at a relay's places](link-window.md)
- [What crosses a metered link](metered-links.md)
- [Only guardians can say that nothing is missing](only-guardians-know.md)
- [Ordinary networks, and a relay at its limits](ordinary-networks.md)
- [Sync: comparing journals without reading their history](sync.md)
- [What a wake came to](wake-outcome.md)
- [Full guardians, leaving devices and the margin](what-status-shows.md)
- [Wire 3: credit, two priorities and one gate](wire-3.md)
- [A phone remembers what each mailbox has had](heads-with-a-stamp.md)
- [Honest answers where no rule can cure](honest-answers.md), and [the checks that this changed](changed-checks/honest-answers.md)

## Relays

- [Idle and silent connections](connections.md)
- [Dialling each relay, or gateways](dialling-or-gateways.md)
- [Gathering: fewer packets while the relays are behind](gathering.md)
- [Importing separate relays into PostgreSQL](import.md), and [relays or PostgreSQL into cells](import-into-cells.md), which [vouches for nothing](imports-vouch-for-nothing.md), after [claims](claiming-old-relays.md) were tried
- [Large values in a bucket](large-values-in-a-bucket.md)
- [Condemn an object, wait, and let any store object](warrants.md)
- [Objects that outlive their disk](objects-in-cells.md)
- [What counts as a loss in a bucket, and what counts as progress](loss-and-progress-in-a-bucket.md)
- [Backing cells up, and restoring them](backups-of-cells.md)
- [Testing warrants, bars and leaving devices](testing-objects-and-removals.md)
- [Testing lists of hashes](testing-lists-of-hashes.md)
- [Testing firm copies](testing-firm-copies.md)
- [Mailboxes by journal, or an inbox for each phone](inbox-or-mailboxes.md)
- [The layout, and the links between relays](layout-and-links.md)
- [Changing the layout while relays run](changing-layouts.md)
- [Forwarding a phone to its cells](forwarding.md)
- [Rounds: three relays that replicate by union](rounds.md)
- [A relay of a cell is unsure after each start](unsure-disks.md)
- [Trying to break the cells](breaking-cells.md)
- [A new disk whose twins restart](new-disks.md), and [the gate of cells](gate-of-cells.md)
- [What a refill and a move take](what-a-refill-and-a-move-take.md)
- [Trying to break moves and changes of layout](breaking-moves.md)
- [Playing and auditing cells](auditing-cells.md)
- [What a cell of twins costs](what-a-cell-costs.md), and [deleting the service on PostgreSQL](deleting-postgresql.md)
- [Mailboxes in PostgreSQL](cells-in-postgres.md)
- [What twins exchange besides goods](the-slip.md), and [how they forget an idle mailbox](idle-mailboxes-in-cells.md)
- [Moving partitions, and putting them back](moving-partitions.md)
- [A mailbox is a cache](mailbox-cache.md)
- [What a mailbox keeps](mailbox-disk.md)
- [Overload: go by waiting time, not by counts](overload.md)
- [One budget for what links make a relay hold](a-budget-for-links.md)
- [Who may found a mailbox](passes.md)
- [Pushes that make saves prompt](pushes.md)
- [One budget for all relays of a service](pushes-on-a-service.md)
- [Pushes in a cell](pushes-in-a-cell.md)
- [Push providers as they behave](push-providers.md)
- [What two pushes an hour allow](what-two-pushes-allow.md)
- [A relay's disk: one log, in which each mailbox is a few layers](relay-store.md)
- [A relay's threads](relay-threads.md)
- [A returning guardian in the relay's own process](a-returning-guardian.md)
- [A relay whose mailboxes are old](old-mailboxes.md), and [why its profile is flat](a-flat-profile.md)
- [What a save costs a relay of a cell](cost-of-a-save-on-a-cell.md)
- [Cheaper signatures and handshakes](cheaper-signatures.md)
- [What an idle link costs, and how many a relay takes](idle-links.md)
- [Devices share no challenge, but their proofs share a signature](one-challenge-a-day.md)
- [Reaching 60 mailboxes over two connections](routing.md)
- [The storm on few relays](storm-on-few-relays.md)
- [Many relays on one mailbox: the swap and the barrier](swap-and-barrier.md)
- [The CPU of relays and databases](servers-cpu.md)
- [A save on a service](a-save-on-a-service.md)
- [What a commit waits for](a-commits-waits.md)
- [The rounds of a save](rounds-of-a-save.md)
- [Slow readers leave half of the window to the others](slow-readers.md)
- [A relay's line: whole wakes, in one order on all relays](the-line.md)
- [Urgent frames: an agreement need not wait behind the crowd](urgent-frames.md)
- [A service of the first release with cells is upgraded one relay at a time](revisions-between-relays.md)
- [A depot notes how far its log is synced](the-synced-end.md)
- [A write-off covers whole partitions](write-offs-of-partitions.md)
- [A relay of a cell keeps whatever is signed](keeping-what-is-signed.md)
- [Twins remember how far each disk has come](milestones.md)
- [Suspected losses in cells and moves](leads-on-cells-and-moves.md)

## Cost and scale

- [The baseline](baseline.md)
- [What the bindings cost](bindings.md)
- [Where a fact's CPU goes](cost-of-a-fact.md)
- [What the fixes since 0.6.0 cost the main job](cost-of-the-fixes.md)
- [One thread a node, and what overload does to it](group-commit.md)
- [Checking millions of phones](many-machines.md)
- [Why saves were late](on-time.md)
- [Runs on many machines, and what broke](scale-runs.md)
- [The service at scale](service-at-scale.md)
- [A storm on one cell](storm-on-a-cell.md), and [the door that keeps a burst from collapsing it](overload-of-a-cell.md)
- [What a save must cost](wake-roofline.md)
- [A short path for facts and receipts](short-path.md)
- [What a phone costs outside its core](outside-the-core.md)
- [What got worse in 0.8.0, and why](what-got-worse.md)
- [Cells at scale](cells-at-scale.md), [a round that needs neither the lock nor a pull](quicker-rounds.md), and [the ceiling of a cell](ceiling-of-a-cell.md)
- [Where the time goes](where-the-time-goes.md)
- [Where a recovery's time goes after ten years](recovery-in-year-ten.md)

## The code's shape

- [One code path for the program, with or without `serve`](cli-one-path.md)
- [Roles and the network](roles-and-the-network.md)
- [Who may change the record](owners-of-the-record.md)
- [A table for each row, and one folder for earlier releases](earlier-releases.md)
- [A channel's named states](channel-states.md)
- [Splitting `Node`](splitting-node.md)
- [One test cluster](test-cluster.md)

## Checking

- [Model-checking the agreement step, and two changes to R8](agreement-model-check.md)
- [Tests and checkers that changed since 6a26ea1](changed-checks.md)
- [CI's stages side by side](ci-side-by-side.md)
- [Checking what a phone claims](checking-claims.md)
- [Fuzzing behind the signatures](fuzzing.md)
- [The hostile simulator, and what it found](hostile-simulator.md)
- [Model-checking receipts, take-overs, bases and the reserve](journal-models.md)
- [Model checks of the later changes to R5 and R13 to R17](later-rules-checked.md)
- [Phones that lie, in the simulator](lying-phones.md)
- [Checking the promises from outside](promise-check.md)
- [Two false alarms of the promise check](promise-check-false-alarms.md)
- [One checker of the real programs](changed-checks/one-checker.md)
- [An independent review of the core](review.md)
- [Following the manual](following-the-manual.md)
- [Three sites on one machine](three-sites-on-one-machine.md)
- [A service, or three separate relays](service-or-three-relays.md)
- [What an operator sees](metrics.md)
- [Rolling upgrades, and the operator's files](rolling-upgrades.md)
- [Model-checking the changes to R9, R10 and R17](rule-changes-checked.md)
- [The checks of 0.8.0's final code](checks-of-0.8.0.md)
- [The promises of 0.10.0, and their checks](checks-of-0.10.0.md)
- [The release checks of 0.10.0](release-of-0.10.0.md)
- [The hot keys of 0.10.0](hot-keys-of-0.10.0.md)
- [The switches that are off by default](switches.md)
- [What the simulator missed](what-the-simulator-missed.md)

## The fixes of 0.9.0

- [A no belongs to the wait](a-no-belongs-to-the-wait.md)
- [A seat that has failed is not counted on](failed-seats.md)
- [Lists of replaced saves](lists-of-replaced-saves.md)
- [Mending a cell](mending-a-cell.md), and [its room](room-of-a-cell.md)
- [Second copies that are there when they are needed](second-copies.md)
- [Who may delete an object](who-may-delete-an-object.md)
- [A wait needs proof](a-wait-needs-proof.md)
- [Accounting for a successor's values by hash](accounting-by-hash.md)
- [Closings after a removal](closings-after-a-removal.md)
- [A save does not descend from doubted facts](doubted-facts.md)
- [Guardians vouch for the mailboxes that a look-up trusts](guardians-vouch.md)
- [Room for each device](room-for-each-device.md)
- [A removed device's facts must be upheld](upheld-facts.md)
- [Who becomes a cell's primary](who-becomes-primary.md)
- [Model checks of kept approvals and waits](approvals-and-waits-checked.md)
- [How each weakened promise ended](weakened-promises.md)
- [What the fixes of 0.9.0 cost](cost-of-0.9.0.md)
- [The figures of 0.10.0](figures-of-0.10.0.md)
