//! A backup has all that was confirmed, and a restore harms nothing that is newer.

use super::drops::BAN;
use super::objects::{HAUL_MS, with_bucket};
use super::*;
use crate::backup::{Clerk, Entry, FileReader, FileWriter, Listed, Reply, Request, Source};
use crate::limits::BACKUP_MAILBOXES_MAX;
use crate::proposal::Span;
use crate::relay::BanOrder;
use crate::relay::mailbox::Replica;
use crate::relay::slip::{Author, Slip};

pub(super) const ALL: Request = Request::List(JournalId([0; 32]), JournalId([u8::MAX; 32]));

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/backup-of-cells-1");
const FIXTURE_KEY: [u8; 32] = [1; 32];

impl Trio {
    pub(super) fn clerk(&mut self, site: Site, request: Request) -> Clerk {
        let number = self.layout.number();
        Clerk::new(self.relay(site).mailboxes(), (request, number), None)
    }

    /// Time stands still once it is there.
    fn next_reply(&mut self, clerk: &mut Clerk) -> Reply {
        for _ in 0..10_000 {
            if let Some(reply) = clerk.poll(&|| self.now()).unwrap() {
                return reply;
            }
            self.run(1);
        }
        panic!("the clerk does not reply");
    }

    /// The entries of the answer, and its last reply.
    fn answer(&mut self, clerk: &mut Clerk) -> (Vec<Entry>, Reply) {
        let mut all = Vec::new();
        loop {
            match self.next_reply(clerk) {
                Reply::Entries(entries) => all.extend(entries),
                last => return (all, last),
            }
        }
    }

    pub(super) fn request(&mut self, site: Site, request: Request) -> (Vec<Entry>, Reply) {
        let mut clerk = self.clerk(site, request);
        self.answer(&mut clerk)
    }

    pub(super) fn list(&mut self, site: Site, request: Request) -> Listed {
        let Reply::Listed(listed) = self.request(site, request).1 else { panic!("it has refused") };
        listed
    }

    pub(super) fn backup(&mut self, site: Site, people: &People) -> Vec<Entry> {
        let (entries, last) = self.request(site, Request::Read(vec![people.id]));
        assert_eq!(last, Reply::Done);
        entries
    }

    pub(super) fn restore(&mut self, site: Site, entries: &[Entry]) -> Reply {
        self.request(site, Request::Give(Source::Backup, entries.into())).1
    }

    fn change_slip(&mut self, people: &People, change: impl Fn(&mut Slip, Author)) {
        let now = self.now();
        let change = |_: &mut _, Replica { rows, .. }: &mut Replica| {
            let mut slip = Slip::load(rows)?;
            change(&mut slip, Author { site: A, wall_s: now.wall_s });
            slip.save(rows)
        };
        for site in Site::ALL {
            self.relay(site).mailboxes().look_into(people.id, now, change).unwrap().unwrap();
        }
    }
}

fn whole() -> Reply {
    Reply::Given(Vec::new())
}

fn is_refused(reply: &Reply, cause: &str) -> bool {
    matches!(reply, Reply::Refused(why) if why.contains(cause))
}

#[test]
fn a_restored_mailbox_is_in_two_sites_and_lost_until_its_guardians_have_filled_it() {
    let people = People::new(1);
    let (mut old, head) = Trio::with_save(&people);
    let receipts = (0..3).map(|by| Message::Statement(people.receipt(by, 0, 1, &[head])));
    assert!(old.upload(A, &people, receipts));
    let (backup, mut new) = (old.backup(B, &people), Trio::new());
    assert_eq!(new.restore(C, &backup), whole());
    assert!(new.synced_copies(&people, head) >= 2);
    assert_eq!(Site::ALL.map(|site| new.gap_at(site, &people)), [Some(Gap::Lost); 3]);
    (0..3).for_each(|index| new.witness(A, &people, index, Vec::new()));
    assert_eq!(new.gap_at(B, &people), None);
    assert_eq!(new.backup(A, &people), backup);
}

#[test]
fn an_import_names_a_mailbox_that_lacks_a_page_and_makes_none_current() {
    let people = People::new(1);
    let (mut old, (goods, _)) = (Trio::with(&people), chunks(&people, 8));
    assert!(old.upload(A, &people, goods));
    let mut pages = old.backup(A, &people);
    let import = |pages: &[Entry]| {
        let mut new = Trio::new();
        let reply = new.request(A, Request::Give(Source::Import, pages.into())).1;
        (reply, new.gap_at(B, &people))
    };
    assert_eq!(import(&pages), (whole(), Some(Gap::Lost)));
    assert_eq!(import(&pages[..pages.len() - 1]), (whole(), Some(Gap::Lost)));
    pages.remove(2);
    assert_eq!(import(&pages), (Reply::Given(vec![people.id]), Some(Gap::Lost)));
}

#[test]
fn a_relay_that_has_missed_a_save_or_a_whole_mailbox_still_backs_it_up() {
    let people = People::new(1);
    let (mut old, (goods, head)) = (Trio::new(), save(&people, 0, None, 1));
    old.isolate(C);
    old.found(&people);
    assert!(old.upload(A, &people, [goods]));
    old.kill(A);
    old.link_rounds(B, C);
    old.run(MOMENT_MS);
    let (own, twins) = (old.list(C, ALL), old.list(B, ALL));
    assert!(own.ids.is_empty());
    assert_eq!(own.join(twins).ids, [people.id].into());

    let mut new = Trio::new();
    assert_eq!(new.restore(A, &old.backup(C, &people)), whole());
    assert!(new.holds(A, &people, head));
}

#[test]
fn relays_that_may_have_old_disks_give_no_backup() {
    let people = People::new(1);
    let (mut trio, _) = Trio::with_save(&people);
    trio.kill(C);
    trio.restart(A);
    trio.run(3_000);
    for request in [ALL, Request::Read(vec![people.id]), Request::PushRecords] {
        for site in [A, B] {
            let (entries, reply) = trio.request(site, request.clone());
            assert!(entries.is_empty() && is_refused(&reply, "caught up"), "{reply:?}");
        }
    }
}

#[test]
fn a_list_comes_in_parts_that_leave_nothing_out() {
    let (mut trio, mut ids) = (Trio::new(), BTreeSet::new());
    // Banned journals are the cheapest mailboxes. Most are in one partition.
    for number in 0..3 * BACKUP_MAILBOXES_MAX as u16 {
        let ([high, low], mut id) = (number.to_be_bytes(), [0; 32]);
        (id[0], id[30], id[31]) = (if number % 8 == 0 { low } else { 7 }, high, low);
        ids.insert(JournalId(id));
    }
    let now = trio.now();
    ids.iter().for_each(|id| drop(trio.relay(A).mailboxes().order_ban(*id, BAN, now).unwrap()));
    trio.run(2_000);
    let (mut first, last, mut parts) = (JournalId([0; 32]), JournalId([u8::MAX; 32]), Vec::new());
    while first != last {
        let listed = trio.list(B, Request::List(first, last));
        first = listed.up_to;
        parts.push(listed.ids);
    }
    assert!(parts.len() > 2 && parts.iter().all(|it| it.len() < 2 * BACKUP_MAILBOXES_MAX));
    assert_eq!(BTreeSet::from_iter(parts.into_iter().flatten()), ids);
}

#[test]
fn saves_go_on_amid_a_backup_and_a_mailbox_that_drops_its_goods_begins_again() {
    let people = People::new(1);
    let ((mut old, _), (goods, _)) = (Trio::with_save(&people), chunks(&people, 40));
    old.upload(A, &people, goods);
    old.run(2_000);
    let mut clerk = old.clerk(A, Request::Read(vec![people.id]));
    let Reply::Entries(mut backup) = old.next_reply(&mut clerk) else { panic!("it has refused") };
    assert!(old.upload(A, &people, [save(&people, 1, None, 1).0]));
    assert!(old.order(B, &people, true));
    backup.extend(old.answer(&mut clerk).0);
    let mut new = Trio::new();
    assert_eq!(new.restore(A, &backup), whole());
    assert_eq!(new.refuses(&people), [true; 3]);
}

#[test]
fn a_compaction_amid_a_backup_leaves_it_whole() {
    let people = People::new(1);
    for dropped in [Span { first: 1, count: 30 }, Span { first: 2, count: 30 }] {
        let (mut old, (goods, head)) = (Trio::with(&people), chunks(&people, 40));
        old.upload(A, &people, goods);
        old.run(2_000);
        let mut clerk = old.clerk(A, Request::Read(vec![people.id]));
        let Reply::Entries(mut backup) = old.next_reply(&mut clerk) else {
            panic!("it has refused")
        };
        old.compact(&people, head, dropped);
        backup.extend(old.answer(&mut clerk).0);
        assert!(backup.iter().map(Entry::bytes).sum::<usize>() < 40 * CHUNK_BYTES);
        let mut new = Trio::new();
        assert_eq!(new.restore(A, &backup), whole());
        assert!(new.holds(A, &people, head));
        let bytes =
            |trio: &mut Trio| trio.backup(A, &people).iter().map(Entry::bytes).sum::<usize>();
        assert_eq!([&mut old, &mut new].map(|trio| bytes(trio) / CHUNK_BYTES), [10; 2]);
    }
}

#[test]
fn a_twin_goes_on_with_a_mailbox_whose_first_pages_it_has_missed() {
    let people = People::new(1);
    let (mut old, (goods, head)) = (Trio::with(&people), chunks(&people, 8));
    assert!(old.upload(A, &people, goods));
    let (backup, mut new) = (old.backup(A, &people), Trio::new());
    new.isolate(C);
    assert_eq!(new.restore(A, &backup[..3]), whole());
    new.kill(A);
    new.link(B, C);
    assert_eq!(new.restore(C, &backup[3..]), whole());
    assert_eq!(new.synced_copies(&people, head), 2);
}

#[test]
fn a_relay_confirms_no_restore_without_a_twin_or_under_another_layout() {
    let people = People::new(1);
    let (backup, mut new) = (Trio::with_save(&people).0.backup(A, &people), Trio::new());
    let request = (Request::Give(Source::Backup, backup.clone()), 2);
    let mut clerk = Clerk::new(new.relay(A).mailboxes(), request, None);
    assert!(is_refused(&new.next_reply(&mut clerk), "it has layout 1"));
    new.isolate(A);
    assert!(is_refused(&new.restore(A, &backup), "no twin"));
}

#[test]
fn a_restore_drops_no_newer_save_though_its_mailbox_had_started_afresh() {
    let people = People::new(1);
    let (mut old, first) = Trio::with_save(&people);
    old.change_slip(&people, Slip::start_afresh);
    let (mut new, (goods, newer)) = (Trio::with(&people), save(&people, 1, None, 2));
    assert!(new.upload(A, &people, [goods]));
    assert_eq!(new.restore(B, &old.backup(A, &people)), whole());
    new.run(MOMENT_MS);
    assert_eq!([first, newer].map(|it| new.synced_copies(&people, it)), [3; 2]);
}

#[test]
fn a_restore_lifts_no_ban_and_brings_no_deleted_journal_back() {
    let people = People::new(1);
    let (mut old, head) = Trio::with_save(&people);
    let (mut banned, mut deleted) = (Trio::with_save(&people).0, Trio::with_save(&people).0);
    // The backup's service has banned it, and has lifted that.
    old.change_slip(&people, |slip, author| {
        slip.ban(author);
        slip.lift_ban(author);
    });
    let backup = old.backup(A, &people);
    assert!(banned.order(A, &people, true));
    banned.kill(A);
    assert_eq!(banned.restore(B, &backup), whole());
    let phone = banned.fetch(C, &people);
    assert!(banned.has_heard(phone, |it| matches!(it, Message::Unadmitted { is_banned: true })));
    assert_eq!(banned.synced_copies(&people, head), 0);

    let (goods, epoch) = agreement(&people, &people.genesis.begin().unwrap(), Change::Delete);
    let end = epoch.end().unwrap();
    let closings = (0..3).map(|by| Message::Statement(people.closing(by, &epoch, &end, &[])));
    assert!(deleted.upload(A, &people, goods) && deleted.upload(A, &people, closings));
    assert_eq!(deleted.restore(B, &backup), whole());
    deleted.run(2_000);
    assert_eq!(deleted.synced_copies(&people, head), 0);
}

#[test]
fn a_restore_does_not_bring_back_a_ban_that_a_new_service_has_lifted() {
    let people = People::new(1);
    let ((mut old, _), (mut new, head)) = (Trio::with_save(&people), Trio::with_save(&people));
    assert!(old.obeys(A, &people, BanOrder { is_banned: true, given_ms: 1 }));
    assert!(new.obeys(A, &people, BanOrder { is_banned: false, given_ms: 2 }));
    assert_eq!(new.restore(B, &old.backup(A, &people)), whole());
    assert_eq!((new.refuses(&people), new.synced_copies(&people, head)), ([false; 3], 3));
}

#[test]
fn a_forged_page_is_refused_and_its_mailbox_named() {
    let people = People::new(1);
    let (mut old, (mut run, _)) = (Trio::with(&people), people.run(0, None, &[], &[1]));
    run.bodies = vec![FactBody::Held(b"genuine".to_vec())];
    let head = people.sign_run(&mut run);
    assert!(old.upload(A, &people, [Message::Run(run)]));
    let mut bytes = crate::ids::encode(&old.backup(A, &people));
    let at = bytes.windows(7).position(|it| it == b"genuine").unwrap();
    bytes[at] ^= 1;
    let (backup, mut new) = (crate::ids::decode::<Vec<Entry>>(&bytes).unwrap(), Trio::new());
    assert_eq!(new.restore(A, &backup), Reply::Given(vec![people.id]));
    assert!(!new.holds(A, &people, head) && new.relay(A).fact_ids(people.id).unwrap().is_empty());
}

#[test]
fn a_photo_comes_back_by_its_place_and_the_warrant_for_its_object_is_withdrawn() {
    let people = People::new(1);
    let ((mut old, bucket), (goods, head)) = (with_bucket(&people), chunks(&people, 20));
    old.give(A, &people, goods);
    old.run(HAUL_MS);
    let (backup, objects) = (old.backup(B, &people), bucket.state().objects.clone());
    assert!(backup.iter().map(Entry::bytes).sum::<usize>() < CHUNK_BYTES);
    let names = Vec::from_iter(objects.keys().map(|(_, name)| *name));
    crate::Bucket::condemn(&bucket, people.id, &names).unwrap();

    let mut new = Trio::new();
    assert!(matches!(new.restore(C, &backup), Reply::Invalid(why) if why.contains("[bucket]")));
    new.bucket = Some(bucket.clone());
    Site::ALL.into_iter().for_each(|site| new.restart(site));
    new.run(MOMENT_MS);
    assert_eq!(new.restore(C, &backup), whole());
    for _ in 0..10 {
        new.now_ms += 24 * 3600 * 1000;
        new.run(MOMENT_MS);
    }
    assert_eq!(crate::Bucket::warrants(&bucket, None), Ok(Vec::new()));
    assert_eq!(bucket.state().objects, objects);
    let phone = new.fetch(A, &people);
    assert!(new.was_shown(phone, &people, head));
}

/// One identity has an acknowledged note and a photo in the bucket, and another is banned.
#[test]
#[ignore = "writes the fixture of a new format"]
fn write_fixture() {
    let (people, banned) = (People::new(1), People::new(2));
    let (mut old, (note, head)) = (with_bucket(&people).0, save(&people, 1, None, 1));
    let receipts = (0..3).map(|by| Message::Statement(people.receipt(by, 0, 1, &[head])));
    assert!(old.upload(A, &people, [note]) && old.upload(A, &people, receipts));
    old.give(A, &people, chunks(&people, 20).0);
    old.run(HAUL_MS);
    assert!(old.obeys(A, &banned, BanOrder { is_banned: true, given_ms: 1_800_000_000_000 }));
    let (file, key) = (std::fs::File::create_new(FIXTURE), SigningSecret::from_bytes(FIXTURE_KEY));
    let mut writer = FileWriter::new(file.unwrap(), &key, [0; 8]).unwrap();
    [people, banned].iter().for_each(|it| writer.write(old.backup(B, it)).unwrap());
    writer.finish(1_800_000_000, 1).unwrap();
}

#[test]
fn a_stored_backup_of_the_first_format_restores() {
    let (file, key) = (std::fs::File::open(FIXTURE), SigningSecret::from_bytes(FIXTURE_KEY));
    let (people, mut reader) = (People::new(1), FileReader::new(file.unwrap(), &key).unwrap());
    let entries = Vec::from_iter(std::iter::from_fn(|| reader.next_entries().unwrap()).flatten());
    assert_eq!(reader.summary().map(|it| (it.generation, it.tally.mailboxes)), Some((1, 2)));

    let mut new = Trio::new();
    assert!(matches!(new.restore(A, &entries), Reply::Invalid(why) if why.contains("[bucket]")));
    new.bucket = Some(MemoryBucket::default());
    Site::ALL.into_iter().for_each(|site| new.restart(site));
    new.run(MOMENT_MS);
    // The fixture has no bucket with it.
    assert_eq!(new.restore(A, &entries), Reply::Given(vec![people.id]));
    let heads = [save(&people, 1, None, 1).1, chunks(&people, 20).1];
    assert!(heads.iter().all(|head| new.holds(A, &people, *head)));
    let (phone, receipt) = (new.fetch(A, &people), people.receipt(2, 0, 1, &heads[..1]));
    assert!(new.has_heard(phone, |it| matches!(it, Message::Statement(it) if *it == receipt)));
    assert_eq!(new.refuses(&People::new(2)), [true; 3]);
}
