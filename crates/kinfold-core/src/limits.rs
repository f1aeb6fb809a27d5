//! The bounds on what a node takes, keeps and sends (R16). Phones and relays of different releases rely on many of
//! the constants. [`Limits`] are a node's own choice.
//!
//! A count of retries, or an estimate that one function uses, stays beside its code. The sockets' bounds are in
//! the `kinfold` crate's `net/bounds.rs`.

use serde::{Deserialize, Serialize};

/// The largest frame. A peer that sends more is disconnected.
pub const FRAME_BYTES_MAX: usize = 1 << 20;
/// A frame takes no further messages once it is this large.
pub const FRAME_BYTES_FULL: usize = 64 << 10;
/// The most messages in a frame, which take up to 4 MiB once decoded. More end the link.
pub const FRAME_MESSAGES_MAX: usize = 4 * LINK_CHANNELS_MAX;
/// What those may take with all their lists and facts. More ends the link.
pub const FRAME_WEIGHT_BYTES_MAX: usize = 12 << 20;
/// How often a frame's other words about one journal count, such as its passes. No phone says one more often.
pub(crate) const FRAME_REPEATS_MAX: usize = 16;
/// The largest statement, commit or run of facts.
pub const STATEMENT_BYTES_MAX: usize = 768 << 10;
/// The kinds of statement that can travel in envelopes. Each member has one slot in each, and a
/// guardian has one more for each device. An envelope outside those is refused.
pub const TOPICS_MAX: u8 = 16;
/// The largest letter of a device or a friend, whose envelopes thus take 256 KiB at most.
pub const LETTER_BYTES_MAX: usize = 16 << 10;
/// The same for a guardian, which may have to name every head. With 8 devices, 13.5 MiB at most.
pub const GUARDIAN_LETTER_BYTES_MAX: usize = 96 << 10;
/// A run takes no further facts once its bodies are this large.
pub const RUN_BYTES_FULL: usize = 128 << 10;
/// Or once it has this many. Decoded, a tiny fact takes about 100 bytes more than its body.
pub const RUN_FACTS_FULL: usize = 512;
/// The most keys in a batch, which is one run. A larger one is refused.
pub const BATCH_KEYS_MAX: usize = RUN_FACTS_FULL / 2;
/// The most facts in a peer's run.
pub const RUN_FACTS_MAX: usize = 1024;
/// A device sorts this much of new entries for its index in memory, and then spills them to the store.
pub const INDEX_BATCH_BYTES: usize = 1 << 20;
/// It merges them into the index once it has this many spills, with 64 KiB of each in memory.
pub const INDEX_SPILLS_MAX: usize = 16;
/// Values are cut into chunks of this size. Shorter ones go in one fact of the main lane.
pub const CHUNK_BYTES: usize = 64 << 10;
/// The largest object that a relay writes to its bucket.
pub const OBJECT_BYTES_MAX: usize = 4_000_000;
/// A condemned object is deleted once relays have seen its warrant stand for this long: 7 days.
pub const WARRANT_WAIT_S: u64 = 7 * 24 * 3600;
/// The longest that a relay leaves its bucket's warrants unread. A restart loses at most this much of their waits.
pub const PATROL_PAUSE_S_MAX: u64 = 600;
/// The most tendings, about a second each, that a haul waits before it tries the bucket again.
pub const HAUL_PAUSE_TENDINGS_MAX: u8 = 128;
/// A successor keeps this many concurrent values of one key side by side. Any more become orphans.
pub const COPIED_VALUES_MAX: usize = 8;
/// A page of a parcel takes no further row once it has this much. One row may add 1 MiB.
pub const PARCEL_PAGE_BYTES_FULL: usize = 1 << 20;
/// The longest page of a parcel that is read from a file. The first holds a whole vault.
pub const PARCEL_PAGE_BYTES_MAX: usize = 60 << 20;
/// The longest page of a backup, and so all that its reader holds. A longer one is damage.
pub const BACKUP_PAGE_BYTES_MAX: usize = 3 * CHUNK_BYTES;
/// The largest value. A longer one is refused.
pub const VALUE_BYTES_MAX: u64 = 128 << 20;
/// The values that an app may be streaming in, each with two chunks of its own in memory. A further one is answered `busy`.
pub const OPEN_PUTS_MAX: usize = 256;
/// What all of those may gather together.
pub const GATHERED_BYTES_MAX: usize = 8 << 20;
/// Bytes of an app's calls that may wait for their flush. A larger call goes alone.
pub const CALLS_BYTES_MAX: usize = 16 << 20;
/// The longest key name, in UTF-8.
pub const KEY_BYTES_MAX: usize = 1024;
/// More than the body of a delete takes, with the longest key. Holders keep some room for such facts.
pub const DELETE_BYTES_MAX: usize = 2 << 10;
/// A write lists as many hashes as fit in such a body, which is 38 with a short key, and at least this many:
/// one for each lane of each device. Each further pending write that it replaces takes a fact of its own.
pub const LISTED_HASHES_MIN: usize = 2 * DEVICES_MAX;
/// The most logs that one write lists. If its key has writes in more, one that needs more lists none.
pub(crate) const DISMISSED_MAX: usize = 64;
/// More stretches than a list of that many logs needs.
pub(crate) const DISMISSED_STRETCHES_MAX: usize = 4 * DISMISSED_MAX;
/// In how many sittings a data folder remembers how often `changes` had an app read. An older token is checked only by
/// that count.
pub(crate) const LISTING_SITTINGS_MAX: usize = 64;
/// The most values that a write spares for settled batches. A metered device shows an older one under no name until it has its batch.
pub(crate) const SPARED_FEW: usize = 8;
/// The most values that a write spares for pending batches. One that needs more goes behind its device's own, or is refused.
pub(crate) const SPARED_MAX: usize = 64;
/// A note ends so many settled large values by riders, which take about 1 MiB. It descends from any earlier ones.
pub(crate) const SETTLED_RIDERS_MAX: usize = 4096;
/// How many sittings the vault, or one write, tells apart. Beyond that the oldest are joined. Each takes about 18 bytes,
/// which a delete must have room for.
pub(crate) const SITTINGS_MAX: usize = 32;
/// The longest context, display name or address, in UTF-8.
pub const NAME_BYTES_MAX: usize = 128;
/// All addresses of one service together.
pub const ADDRESSES_BYTES_MAX: usize = 1024;
/// The claims of a sign-in token, as JSON. Longer ones are refused.
pub const CLAIMS_BYTES_MAX: usize = 8 << 10;
/// The largest encrypted card, with a name, an address and the owner's name.
pub const CARD_BYTES_MAX: usize = 448;
/// The longest message in which a token is looked for. A longer one is refused.
pub(crate) const TOKEN_TEXT_BYTES_MAX: usize = 64 << 10;
/// More than the largest token holds. It bounds the search for a token's end.
pub(crate) const TOKEN_PAYLOAD_BYTES_MAX: usize = 12 << 10;
/// A draft's backup key, with the words around it. In this much text, a wrong place passes the checksum once in a
/// million.
pub(crate) const BACKUP_KEY_TEXT_BYTES_MAX: usize = 4 << 10;
/// The most mailboxes that a token names, and that a phone keeps from tokens for one journal.
pub(crate) const MAILBOXES_MAX: usize = 4;
/// The most contacts that a token can bring.
pub(crate) const CONTACTS_MAX: usize = 32;
/// The most claims in a successor's invitation. That is passed by hand, and each adds about 170 bytes.
pub(crate) const SUCCESSION_CLAIMS_MAX: usize = 4;
/// The most acceptances that wait for a seat on one device.
pub(crate) const ADMITTED_MAX: usize = 8 * HOLDERS_MAX;
/// The most devices in a roster.
pub const DEVICES_MAX: usize = 8;
/// The latest seats of devices whose objections are kept after they have left, at under 1 KiB each.
/// An earlier seat is taken to have objected to the waits that it saw.
pub const HEARD_SEATS_MAX: u32 = 64;
/// The most guardians and friends in a roster, together.
pub const HOLDERS_MAX: usize = 9;
/// The most branches of all logs of one seat. Further ones are taken only if a closing names them.
pub const SEAT_BRANCHES_MAX: usize = 32;
/// The most logs that a device writes at a time: a main, a bulk and a spare one.
pub(crate) const SEAT_LOGS_MAX: usize = 3;
/// The most writers of one seat that each have a quota in its allotment: the first, and those after a lost
/// data folder or a snapshot. Further ones share those quotas.
pub const SEAT_WRITERS_MAX: usize = 3;
/// How many shares a reserve holds: those of up to nine guardians, and of the three relays of a cell.
pub const SOURCES_MAX: usize = HOLDERS_MAX + CELL_RELAYS;
/// The relays of a cell. Each may take different facts from a thief, and holds what the others took too.
pub const CELL_RELAYS: usize = 3;
/// The most branches of one generation's seats, of which devices start three quarters. It is less
/// while earlier generations wait for a base. Further ones are taken only if a closing names them.
pub const GENERATION_BRANCHES_MAX: usize = 64;
/// The most branches that wait for a base. One that names them all for 7 guardians still fits.
pub const BRANCHES_MAX: usize = BRANCH_SHARES * GENERATION_BRANCHES_MAX;
/// A generation may start this share of the branches that are left. Even if every source takes different
/// ones, nearly half stay. Phones of all releases must agree on it.
pub const BRANCH_SHARES: usize = 22;
/// The most branches with the retired ones, which take about 150 bytes of memory each. A device's
/// index numbers them in 16 bits. A new device every month would use them up in 2,700 years.
pub const JOURNAL_BRANCHES_MAX: usize = u16::MAX as usize;
/// The most tails that a phone takes past its share while it is catching up.
pub(crate) const REFETCHED_TAILS_MAX: u64 = GENERATION_BRANCHES_MAX as u64;
/// The same while closings wait for facts. Those of eight guardians take half a share of bytes, and two of logs.
pub(crate) const TAKEN_OVER_TAILS_MAX: u64 = REFETCHED_TAILS_MAX / 4;
/// A mailbox adds no further step to a trail once it has this much, or has read facts of the second weight for it.
pub(crate) const TRAIL_BYTES_FULL: usize = 16 << 10;
pub(crate) const TRAIL_WEIGHT_BYTES_FULL: u64 = 8 << 20;
/// A mailbox asks for no further bypass for a phone that has yet to fetch this much of them.
pub(crate) const BYPASS_BYTES_FULL: u64 = 32 << 20;
/// A twin is told nothing about bypasses while this much waits to be sent to it.
pub(crate) const BYPASS_QUEUE_BYTES_FULL: usize = TWIN_QUEUE_BYTES_MAX / 16;
/// The most heads in one message or statement.
pub const HEADS_MAX: usize = BRANCHES_MAX;
/// The most statements that one question names.
pub const ITEMS_MAX: usize = 8192;
/// The most seats that an answer names in one journal: a roster's, and those of open changes.
pub(crate) const SEATINGS_MAX: usize = 8;
/// If the lineages in a summary could take more positions than this, only the branch that grew
/// last keeps its own there. They would otherwise grow with the square of the branches.
pub(crate) const LINEAGE_POSITIONS_MAX: usize = 128 * 128;
/// The large values of one journal whose order of arrival is kept. Beyond that, neighbours count as one value.
pub(crate) const ARRIVALS_MAX: usize = 128;
/// The longest wait that a peer can ask for with `busy`.
pub(crate) const BUSY_MS_MAX: u64 = 30_000;
/// A phone puts off no more goods once the frames that they came in are longer than this.
pub(crate) const PUT_OFF_FRAME_BYTES_MAX: usize = 512 << 10;
/// The most journals open on one link. A further one is answered `busy`.
pub const LINK_CHANNELS_MAX: usize = 2048;
/// What a link may have unconfirmed of small things, which need no credit. Past it, questions are
/// answered `busy`, and news waits.
pub const LINK_SMALL_BYTES_MAX: usize = 512 << 10;
/// Past this, a relay says `busy` even to a question whose answer would be short.
pub const LINK_SWAMPED_BYTES: usize = 2 * LINK_SMALL_BYTES_MAX;
/// As [`LINK_SMALL_BYTES_MAX`], while the node's gate is full. A sender asks for a confirmation at this much.
pub const LINK_SMALL_BYTES_MIN: usize = 32 << 10;
/// The credit that a receiver gives until the path has shown what it carries.
pub const CREDIT_BYTES_FIRST: usize = 1 << 20;
/// Up to this many facts of the main lane are small, and pass all backlog.
pub const SMALL_FACTS_MAX: u64 = 64;
/// News of up to this size is pushed to peers unasked. They ask for anything larger.
pub const PUSH_BYTES_MAX: usize = 96 << 10;
/// The most receipts from one link that wait in memory for the facts that they name, and the most
/// heads in each. Further ones are asked for again.
pub const PARKED_RECEIPTS_MAX: usize = 256;
pub(crate) const PARKED_HEADS_MAX: usize = 16;
/// The most values of one key's history in a listing. The entry says if the key has more.
pub const LISTED_VERSIONS_MAX: usize = 64;
/// A status counts no more orphans than this.
pub const ORPHANS_COUNTED_MAX: usize = 256;
/// The most keys in a list for review. Further ones follow once those have been saved again.
pub const REVIEWED_KEYS_MAX: usize = 1024;
/// How long a device that has lost pending saves waits for a peer to bring them, before it saves again (R14).
pub const OWN_SAVES_WAIT_S: u64 = 120;
/// How long peers may withhold what a removal's commit names, before a late closing stands in (R11).
pub const CLOSED_FACTS_WAIT_S: u64 = 24 * 3600;
/// After either wait, how long a peer that is still answering has in a wake to bring a fact.
pub const TURN_WAIT_S: u64 = 10;
/// The most mailboxes of one journal whose passes a phone keeps.
pub const MAILBOX_PASSES_MAX: usize = 4;
/// The most keys that one `Changed` event lists.
pub const CHANGED_KEYS_MAX: usize = 256;
/// The most seats that have left whose phones and names are kept.
pub(crate) const AUTHORS_MAX: usize = 32;
/// The data keys of one journal that a device keeps at hand. A further one takes the place of another.
pub(crate) const CACHED_DATA_KEYS_MAX: usize = 8;
/// How many opened pages of a packed map are kept, about 2 KiB each. They serve a map of 200,000 short keys.
pub(crate) const OPENED_PAGES_MAX: usize = 128;
/// The most relays whose answers to its push token a phone keeps. A further one is told again in each wake.
pub(crate) const PUSH_TOKEN_ANSWERS_MAX: usize = 128;
/// The most key shares for one device in one statement. Further ones go on the next page.
pub const KEY_SHARES_PAGE_MAX: usize = 128;
/// The most facts that one health challenge samples.
pub const CHALLENGE_FACTS_MAX: usize = 8;
/// The most guardian changes whose handovers a proof names, in up to 3 bytes each. It leaves out later ones.
pub const PROOF_DEALS_MAX: usize = 4096;
/// A device seals a share to the key in a guardian's answer to one of its last this many
/// challenges, or else to the key of the guardian's seat.
pub const SEAL_CHALLENGES_MAX: usize = 3;
/// The newest seal keys that a guardian keeps for each device, at about 40 bytes of its vault each.
/// The extra one is for a challenge that overtakes the device's proposal.
pub const SEAL_KEYS_MAX: usize = SEAL_CHALLENGES_MAX + 1;
/// While a guardian change is open, both numbers are higher by this: two weeks of challenges.
pub const SEAL_KEYS_FOR_A_DEAL: usize = 16;
/// The most data keys that a deal wraps. They take 33 bytes each, in a proposal of half a statement.
pub const WRAPPED_KEYS_MAX: u64 = 11_800;
/// For how many epochs after a deal each has peppers of its own. Later ones share the last.
pub(crate) const PEPPER_EPOCHS_MAX: u64 = 1 << 14;
/// The most peppers in a wrap, which is enough for 28 deals. Handovers have the older ones.
pub(crate) const WRAPPED_PEPPERS_MAX: usize = 256;
/// How many epochs after a deal guardians stop approving by themselves, so that the keys still fit.
pub const UNASKED_EPOCHS_MAX: u64 = 8_000;
/// The same for the first few operations after a recovery.
pub const YOUNG_UNASKED_EPOCHS_MAX: u64 = 9_000;
/// How long a guardian change waits for a newcomer while it holds up other operations: 7 days.
pub const NEWCOMER_AHEAD_S: u64 = 7 * 24 * 3600;
/// A device challenges its guardians this often: 20 hours, so that a daily wake never skips one.
pub const CHALLENGE_EVERY_S: u64 = 20 * 3600;
/// The oldest proof on which `health` says that the owner could recover: 3 days. A daily wake hears
/// the answers to yesterday's challenge, so this leaves a guardian a day to spare.
pub const PROOF_AGE_S_MAX: u64 = 3 * 24 * 3600;
/// For how many days an invitation can be accepted, admitted and used.
pub const INVITATION_DAYS: u8 = 30;
/// How long a deal waits for a guardian's seal key, and then for its word on its share: 7 days.
pub const DEAL_PATIENCE_S: u64 = 7 * 24 * 3600;
/// For how many days after its invitation a new seat can be proposed.
pub const REVOKING_DAYS: u8 = 2 * INVITATION_DAYS;
/// The most notes of removed phones that it takes in one wake. Further ones have their turn in later wakes.
pub const WARD_NOTES_MAX: usize = 1024;
/// A turn also ends once its notes lead to this many addresses, which are all dialled at once.
pub const ERRAND_CONTACTS_FULL: usize = 256;
/// Or once it has this many revocations to send, each counted for every address: about 4 MiB of memory.
pub const ERRAND_STATEMENTS_FULL: usize = 8192;
/// The largest such note. No honest phone writes a larger one.
pub const WARD_NOTE_BYTES_MAX: u64 = 16 << 10;
/// The most proposals of one device in one epoch. If none is a rotation or a removal, one of those may
/// follow. Further ones are taken only if a vote names them.
pub const DEVICE_PROPOSALS_MAX: usize = 4;
/// The most proposals that one guardian approves in one epoch.
pub const APPROVALS_MAX: usize = 16;
/// The most proposals in one epoch: those of each device, and those that each guardian approves.
pub const EPOCH_PROPOSALS_MAX: usize =
    DEVICES_MAX * (DEVICE_PROPOSALS_MAX + 1) + HOLDERS_MAX * APPROVALS_MAX;
/// The most earlier closings that a guardian's vault keeps because a take-over may need them.
pub const LATE_CLOSINGS_MAX: usize = 4;
/// How many eras a store remembers.
pub(crate) const ERAS_MAX: usize = 16;
/// The last closings of a guardian whose digests it keeps, at 4 bytes each.
pub(crate) const CLOSING_DIGESTS_MAX: usize = 16;
/// The gaps that a vault tells apart in one log. With more, the facts after them count as lost too.
pub(crate) const REPLACED_SPANS_MAX: usize = 16;
/// The withdrawn requests for a move that a phone keeps.
pub(crate) const WITHDRAWN_MOVES_MAX: usize = 8;
/// The skips of statement versions that a vault keeps for one journal. At it, the oldest goes.
pub(crate) const VERSION_SKIPS_MAX: usize = 16;
/// The most peers that a guardian notes as holding its stance.
pub(crate) const STANCE_HOLDERS_MAX: usize = 8;
/// A question that has left the data folder may come back, so this many answers outlast theirs.
pub(crate) const CLOSED_ANSWERS_MAX: usize = 16;
/// The most hashes that a guardian leaves beside its closing for a removal, 32 bytes each. Below those,
/// a late closing goes by positions alone.
pub const TRAIL_FACTS_MAX: usize = 2816;
/// The most recovery requests that one guardian passes on, with the one that began the generation.
pub const REQUESTS_MAX: usize = 16;
/// The most objections in a device's statement, which also has a failed check, an open cancel and a kept one.
pub(crate) const OBJECTIONS_MAX: usize = REQUESTS_MAX - 3;
/// The longest FCM token or Web Push endpoint. A longer one is refused.
pub const PUSH_TOKEN_BYTES_MAX: usize = 2048;
/// The message that brings a token, with its keys. A longer one ends the link.
pub(crate) const REGISTRATION_BYTES_MAX: usize = PUSH_TOKEN_BYTES_MAX + 512;
/// The notes from mailboxes that wait for a relay to plan its pushes, 80 bytes each. Further ones are
/// dropped, and their phones wake by themselves.
pub const PUSH_NOTES_MAX: usize = 1 << 18;
/// The phones for which a relay keeps the order of the last change of token, about 80 bytes each. It then starts afresh.
pub(crate) const PUSH_ORDERS_MAX: usize = 1 << 16;
/// What a relay of a cell may have written to another about pushes, and that one has yet to read. Past it, the two meet anew.
pub const PUSH_LETTER_BYTES_MAX: u64 = 16 << 20;
/// The most journals that a guardian's record names as waiting for its receipt. Past that, it is pushed
/// until it wakes, since one wake serves them all.
pub const PUSH_WANTS_MAX: usize = 4;
/// Joining two twins' records adds no wants beyond these, which is more than one writer can place.
pub(crate) const PUSH_JOINED_WANTS_MAX: usize = 256;
/// The most visible pushes for questions that a phone gets in 8 hours. Further ones wait.
pub const PUSH_QUESTIONS_MAX: usize = 8;
/// The most of those that one other phone has asked or passed on.
pub const PUSH_ASKER_QUESTIONS_MAX: usize = 4;
/// The most of those for one journal.
pub const PUSH_JOURNAL_QUESTIONS_MAX: usize = 2;
/// A service divides its mailboxes into this many partitions, by the first ten bits of their ids.
pub const PARTITIONS: usize = 1024;
/// What a relay may have forwarded on one leg that its visit has yet to take, and one frame more. At it, the phone's
/// further frames wait in its socket.
pub const LEG_WINDOW_BYTES: u64 = 256 << 10;
/// A relay's budget for all that its links make it hold: frames that wait or are decoded, answers that wait for a commit,
/// and what is noted for later. A link that wants more than is left hears `busy`, and ends.
pub const BUDGET_BYTES_MAX: usize = 256 << 20;
/// A link that holds no more than this may use the budget's last quarter, so that saves and votes pass longest.
pub const LINK_LIGHT_BYTES: usize = 64 << 10;
/// What a link may keep for later outside the budget, and the same again of answers.
pub const LINK_FREE_BYTES: usize = 4 << 10;
/// The forwarded frames that a phone may leave unconfirmed, 24 bytes each. With more, its link ends.
pub const FRONT_FRAMES_MAX: usize = 1 << 16;
/// The frames of one leg that are told apart until it confirms them. Further ones are confirmed with the last.
pub(crate) const LEG_PARTS_MAX: usize = 256;
/// The most relays in a service's layout, which then takes about 300 KiB. One with more is refused.
pub const LAYOUT_RELAYS_MAX: usize = 1024;
/// The mailboxes of other cells that a relay drops each second after a move. The rest wait.
pub const TWIN_DROPS_MAX: usize = 1024;
/// The admitted journals that a relay of a cell gives the service's pass each second. The rest wait, and so does a move.
pub(crate) const TWIN_ADMISSIONS_MAX: usize = 1024;
/// The latest time that an order to ban counts with, in the year 10889. That leaves numbers for all later orders.
pub(crate) const BAN_ORDER_MS_MAX: u64 = 1 << 48;
/// For how long a relay refuses a journal on which its own code has failed: an hour.
pub(crate) const QUARANTINE_MS: u64 = 3_600_000;
/// The most such journals. A further one takes the place of the earliest.
pub(crate) const QUARANTINE_JOURNALS_MAX: usize = 4096;
/// The most partitions in one move, whose phones wait together at its handover. A command moves the rest afterwards.
pub const MOVE_PARTITIONS_MAX: usize = 256;
/// The longest name of a relay or a site in a layout. A longer one is refused.
pub const LAYOUT_NAME_BYTES_MAX: usize = 30;
/// The most operations that wait on one device. A further one is answered `busy`.
pub const OPERATIONS_MAX: usize = 16;
/// The other devices' removals that one letter echoes. They fit [`LETTER_BYTES_MAX`] beside its own.
pub(crate) const ECHOES_MAX: usize = DEVICES_MAX * (OPERATIONS_MAX + DEVICES_MAX);
/// The operations that need no yes which each generation may have once its chain is half full.
pub const GENERATION_OPERATIONS_MIN: u64 = 16;
/// How long a guardian waits for a mailbox that does not answer.
pub const MAILBOX_PATIENCE_S: u64 = 7 * 24 * 3600;
/// The most pending heads that a phone remembers a mailbox to have held. The loss of a further one goes unnoticed.
pub const HAD_HEADS_MAX: usize = 16;
/// A mailbox that starts again more often than this within one refill joins its two oldest tails.
pub(crate) const TAILS_MAX: u64 = 64;
/// What a relay of a cell takes from the damaged parts of one mailbox. Its twins or guardians must bring the rest.
pub const SCRAP_BYTES_MAX: usize = 4 << 20;
/// What its disk must have free for that, and for each step that takes facts back.
pub(crate) const SALVAGE_ROOM_BYTES: u64 = SCRAP_BYTES_MAX as u64 + (1 << 20);
/// The unproven heads that a mailbox keeps apart. A further one counts as missed.
pub(crate) const UNPROVEN_HEADS_MAX: usize = 64;
/// The phones whose last stamps a mailbox keeps. It says nothing of further ones.
pub(crate) const STAMPED_PHONES_MAX: usize = 64;
/// The former generations that a mailbox keeps at hand. Earlier ones go to the archive.
pub(crate) const FORMER_GENERATIONS_MAX: usize = 64;
/// The waits for a quorum that a relay times in one journal. Further saves are timed once there is room, from the last
/// start.
pub(crate) const QUORUM_WAITS_MAX: usize = 8;
/// The wakes that may wait for each place in a relay's line. With more, one is refused.
pub(crate) const PLACE_WAITERS_MAX: usize = 32;
/// Those that may stay for each place after they were refused. Further links are closed.
pub(crate) const PLACE_REFUSED_MAX: usize = 64;
/// In a service, a link for each cell counts as one wake, up to this many. A guardian has few more wards than that.
pub(crate) const WAKE_LINKS_MAX: usize = 16;
/// As many questions may wait for a cell's rounds as have passed in the last second, within these. Further ones hear `busy`.
pub(crate) const DOOR_QUESTIONS_MIN: usize = 64;
pub(crate) const DOOR_QUESTIONS_MAX: usize = 1 << 17;
/// While no round is late, the least of those bounds grows to this.
pub(crate) const DOOR_QUESTIONS_IDLE: usize = 2 * LINK_CHANNELS_MAX;
/// A late relay sends phones elsewhere at this pace. Each journal that they had there costs a twin a round.
pub(crate) const SHED_JOURNALS_PER_S_MAX: usize = 2048;
/// The uploads to the bucket that one mailbox has notes of. Further ones go through the store.
pub(crate) const MAILBOX_UPLOADS_MAX: usize = 16;
/// The mailboxes that wait for work on the bucket. Further ones are left to the sweep.
pub(crate) const BUCKET_CHORES_MAX: usize = 65_536;
/// A mailbox asks a guardian for its word again once the last is this old. That is less than a night, so
/// that each day's first wake gives one.
pub const WORD_EVERY_S: u64 = 6 * 3600;
/// A look-up leaves out a word that is dated further than this beyond its own clock.
pub const WORD_AHEAD_S_MAX: u64 = 300;
/// The closings of one epoch that a look-up takes. No replica holds more, even if every guardian has signed several.
pub(crate) const LOOK_UP_CLOSINGS_MAX: usize = 2 * HOLDERS_MAX * HOLDERS_MAX;
/// The words or revocations that it takes. No mailbox holds more: one for each holder, each leaver, and each seat that is
/// proposed.
pub(crate) const LOOK_UP_WORDS_MAX: usize = (2 + EPOCH_PROPOSALS_MAX) * HOLDERS_MAX;
/// A look-up's trail takes 8 bytes for each epoch. A rival chain that ends further back is doubted, and not refused.
pub(crate) const TRAIL_EPOCHS_MAX: usize = 4096;
/// The most compactions that wait for their release. Half of them may be ones that need no yes.
pub const COMPACTIONS_MAX: usize = 128;
/// The most spans that one compaction names, so that it fits a proposal. The next takes the rest.
pub const COMPACTION_SPANS_MAX: usize = 32_768;
/// A device names no more spans than pack into this, so that a vote takes about 6 KB of a vault.
pub(crate) const PACKED_SPANS_BYTES_MAX: usize = 3500;
/// What such spans may unpack to. No distance between two is encoded in more than ten times the bytes of their positions.
pub(crate) const UNPACKED_SPANS_BYTES_MAX: usize = 10 * STATEMENT_BYTES_MAX;
/// How long the bodies stay that a compaction names without yeses: 90 days.
pub const UNASKED_WAIT_S: u64 = 90 * 24 * 3600;
/// How long leavers keep data, and compacted bodies stay after yeses, a removal or a recovery: 30 days.
pub const GRACE_S: u64 = 30 * 24 * 3600;
/// One frame between twins. A longer one ends the link.
pub const TWIN_FRAME_BYTES_MAX: usize = 2 * FRAME_BYTES_MAX;
/// No further message joins a frame for a twin beyond this size.
pub const TWIN_FRAME_BYTES_FULL: usize = 256 << 10;
/// What may wait for one link to a twin. With more, the link ends, and the twin catches up later.
pub const TWIN_QUEUE_BYTES_MAX: usize = 64 << 20;
/// What a twin has sent on the lane of rounds, and has yet to be handled. With more, its frames are not read.
pub const TWIN_INFLOW_BYTES_FULL: usize = 16 << 20;
/// The threads that handle that, for each twin. Further mailboxes wait.
pub const TWIN_WORKERS_MAX: usize = 8;
/// The new goods of one mailbox in one round. Twins pull the rest.
pub const TWIN_OFFER_BYTES_MAX: usize = 128 << 10;
/// The pages that may be on their way to a twin on the bulk lane. Further ones wait.
pub const TWIN_BULK_WINDOW_BYTES: usize = 4 << 20;
/// The mailboxes that a relay pulls from one twin at a time. A further one's phones hear `busy`.
pub const TWIN_PULLS_MAX: usize = 4096;
/// The offers of one twin that a relay keeps in mind until the third has had them. If that misses a further one, a tour brings it.
pub const TWIN_UNSPREAD_MAX: usize = 1 << 15;
/// The damaged mailboxes that a relay of a cell refills one by one. With more, its whole disk counts as new.
pub const TWIN_DAMAGED_MAX: usize = 4096;
/// The mailboxes in which a relay that writes off its lost disk opens a gap each second. The others wait, in doubt.
pub const TWIN_WRITE_OFF_MAILBOXES: usize = 1024;
/// What a relay of a cell leaves free on its disk for its twins' goods, or an eighth of a small disk. Phones then hear `full`.
pub const TWIN_HEADROOM_BYTES_MAX: u64 = 256 << 20;
/// Bodies that a phone gives at once count against a cell's room from this size on, until a twin has them.
pub(crate) const TWIN_UNSHARED_BYTES_MIN: u64 = 4 << 10;
/// A relay may be ahead of its twins by half its room, or by this much of such bodies. Further ones hear `busy`.
pub(crate) const TWIN_AHEAD_BYTES_MIN: u64 = 1 << 20;
/// The mailboxes with such bodies that a relay offers again at a time. The rest wait.
pub(crate) const TWIN_REOFFERS_MAX: usize = 1024;
/// The pulls that catching up with one twin runs at a time. Further mailboxes wait.
pub const TWIN_TOUR_PULLS_MAX: usize = 256;
/// The mailboxes that one message lists for a twin that catches up. For more, it has sums.
pub const TWIN_LISTED_MAX: usize = 1024;
/// The mailboxes whose `Filled` an unsure pair remembers, in about 100 bytes each. Further ones stay in doubt.
pub const TWIN_FILLS_MAX: usize = 1 << 21;
/// The shelves whose sums a pull names. The twin sends all of any later one.
pub const TWIN_SHELVES_MAX: usize = 1 << 16;
/// The places of lost bodies that a twin names at once, in about 50 bytes each. The relay then asks for the rest.
pub const TWIN_PLACES_MAX: usize = 1024;
/// The disks that a relay remembers having met, until its bucket has a word of that. At it, the earliest is forgotten.
pub const TWIN_DISKS_MET_MAX: usize = 256;
/// A batch of a backup's entries takes no more once it has this much. With its last page it fits a twin's frame.
pub const BACKUP_BATCH_BYTES_FULL: usize = 512 << 10;
/// The versions of the list of relays that a relay of a cell keeps. After a restart, a mailbox that has slept through
/// more is out of date.
pub const RELAY_LISTS_KEPT_MAX: usize = 64;
/// It passes the newest of them on to its twins and to the new cell of a move, up to this much.
pub const RELAY_LISTS_SHARED_BYTES_MAX: usize = 128 << 10;
/// The mailboxes that one request of a backup or a restore may put in a round. A longer one is refused.
pub const BACKUP_MAILBOXES_MAX: usize = 256;
/// The push records that a relay reads or takes at a time.
pub const BACKUP_PUSH_RECORDS_MAX: usize = 1024;

/// The bounds that a node sets for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Facts held for one journal: 256 MiB. Past it, saves and peers are answered `full`.
    /// Its last thirty-second takes only values of up to 64 KiB.
    pub journal_bytes_max: u64,
    /// Commits and statements held for one journal: 256 MiB. Past half of it, a guardian approves
    /// next to nothing without a yes, which keeps the rest for recoveries. Past all of it, `full`.
    /// On a phone, each recovery adds a quarter.
    pub chain_bytes_max: u64,
    /// The rows of all journals: 16 GiB on a phone, 1 TiB on a relay. Past it, new facts are
    /// answered `full`, and past a quarter more so is everything else.
    /// Past half of it, a relay drops the bodies of facts that every member holds.
    pub total_bytes_max: u64,
    /// Journals that a phone holds: 256. A further invitation is refused. Unused by relays.
    pub journals_max: usize,
    /// Journals kept decoded in memory, about 6 KiB each: 256 on a phone, 32,768 on a relay.
    pub cached_journals_max: usize,
    /// Open links: 512 on a phone, 500,000 on a relay, where each leg of a cell is one. A further one takes
    /// the place of a link that has been idle for 5 s, or else is answered `busy`.
    pub links_max: usize,
    /// Journals open on all links together, under 1 KB each: 8,192 on a phone, 1,000,000 on
    /// a relay. Past it, `busy`.
    pub channels_max: usize,
    /// Backlog sent on one link and not yet confirmed: 2 MiB on a phone, 4 MiB on a relay. The
    /// peer's credit, which follows what its path delivers, is usually less.
    pub link_window_bytes: usize,
    /// The same over all links: 4 MiB on a phone, 256 MiB on a relay. Past seven eighths, a new
    /// backlog is answered `busy`. Saves, votes and receipts never wait for it.
    pub window_bytes: usize,
    /// Links with such backlog: 512 on a phone, 16,384 on a relay. Past it, the same.
    pub transfers_max: usize,
}

impl Limits {
    /// The defaults for a phone.
    pub fn phone() -> Self {
        Self {
            journal_bytes_max: 256 << 20,
            chain_bytes_max: 256 << 20,
            total_bytes_max: 16 << 30,
            journals_max: 256,
            cached_journals_max: 256,
            links_max: 512,
            channels_max: 8192,
            link_window_bytes: 2 << 20,
            window_bytes: 4 << 20,
            transfers_max: 512,
        }
    }

    /// The defaults for a relay.
    pub fn relay() -> Self {
        Self {
            total_bytes_max: 1 << 40,
            cached_journals_max: 32_768,
            links_max: 500_000,
            channels_max: 1_000_000,
            link_window_bytes: 4 << 20,
            window_bytes: 256 << 20,
            transfers_max: 16_384,
            ..Self::phone()
        }
    }

    /// `total_bytes_max`, and the reserve beyond it.
    pub fn reserved_bytes_max(&self) -> u64 {
        self.total_bytes_max.saturating_add(self.total_bytes_max / 4)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::phone()
    }
}
