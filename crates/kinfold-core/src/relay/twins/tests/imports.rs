//! From the first import on, no answer is current until the wait has ended and a quorum of guardians has spoken.

use super::backups::ALL;
use super::certainty::OUT_MS;
use super::objects::{HAUL_MS, with_bucket};
use super::*;
use crate::Contact;
use crate::backup::{Entry, Reply, Request, Source};
use crate::crypto::Rng;
use crate::import::{OldStore, copy_objects};
use crate::proposal::Span;
use crate::relay::forgetting::start_again;
use crate::relay::mailbox::Replica;

pub(super) const OLD: [PeerKey; 2] = [PeerKey([0xa0; 32]), PeerKey([0xa1; 32])];

/// A lone relay in site A, with the journal and these goods.
fn old_relay(people: &People, goods: impl IntoIterator<Item = Message>) -> Trio {
    let mut old = Trio::unlinked([(); 3].map(|()| Limits::relay()));
    let depot = Box::new(StoreDepot::new(MemoryDisk::default().store()).unwrap());
    let mailboxes = Mailboxes::new(depot, Limits::relay(), usize::MAX, 4);
    old.relays[0] = Some(RelayNode::of(mailboxes, old.now()));
    old.found(people);
    assert!(old.upload(A, people, goods));
    old
}

impl Trio {
    /// Signs the next layout, which names all of `OLD`.
    fn sign_awaiting(&mut self, awaited: &[PeerKey]) {
        let (last, secret) = (&self.layout, SigningSecret::from_bytes([9; 32]));
        let ended = last.awaited().find(|key| !awaited.contains(key));
        let mut plan =
            ended.map_or(last.awaiting(&OLD.into()), |it| last.not_awaiting(it).unwrap());
        plan.imports.iter_mut().for_each(|it| it.is_awaited = awaited.contains(&it.key));
        self.layout =
            Layout::sign(last.number() + 1, plan, last.service(), &secret).unwrap().into();
    }

    /// The same, and all relays that run take it.
    pub(super) fn await_only(&mut self, awaited: &[PeerKey]) {
        self.sign_awaiting(awaited);
        self.relays.iter().flatten().for_each(|relay| relay.adopt_layout(&self.layout));
        self.run(1);
        for (one, other) in [(A, B), (A, C), (B, C)] {
            if [one, other].iter().all(|it| self.relays[it.index()].is_some()) {
                self.link(one, other);
            }
        }
        self.run(MOMENT_MS);
    }

    /// No relay is current before the third guardian's word, and all are after it.
    #[track_caller]
    fn assert_needs_a_quorum(&mut self, people: &People) {
        for index in 0..3 {
            assert_eq!(Site::ALL.map(|site| self.gap_at(site, people)), [Some(Gap::Lost); 3]);
            self.witness(A, people, index, Vec::new());
        }
        assert_eq!(Site::ALL.map(|site| self.gap_at(site, people)), [None; 3]);
    }

    fn pages_of(&mut self, (key, old): (PeerKey, &mut Trio), people: &People) -> Vec<Entry> {
        let (now, layout) = (old.now(), &*self.layout.clone());
        let mailboxes = old.relay(A).mailboxes();
        let store = OldStore { mailboxes, key, layout, is_final: true };
        let mut mailbox = store.open(people.id, now).unwrap();
        if let Reply::Held(mut held) = self.request(B, Request::Compare(vec![mailbox.tips()])).1 {
            mailbox.leave_out(held.remove(0)).unwrap();
        }
        std::iter::from_fn(|| mailbox.next_page().unwrap()).map(Entry::Page).collect()
    }

    /// Returns whether it has come across whole.
    fn import(&mut self, old: (PeerKey, &mut Trio), people: &People) -> bool {
        let request = Request::Give(Source::Import, self.pages_of(old, people));
        self.request(A, request).1 == Reply::Given(Vec::new())
    }
}

#[test]
fn saves_go_through_while_an_import_is_awaited_and_no_quorum_ends_that() {
    let (people, mut trio) = (People::new(1), Trio::new());
    trio.await_only(&OLD);
    assert!(OLD.iter().all(|key| trio.import((*key, &mut old_relay(&people, [])), &people)));
    assert!(trio.upload(B, &people, [save(&people, 0, None, 1).0]));
    (0..3).for_each(|index| trio.witness(A, &people, index, Vec::new()));
    trio.await_only(&OLD[1..]);
    assert_eq!(Site::ALL.map(|site| trio.gap_at(site, &people)), [Some(Gap::Lost); 3]);
    trio.await_only(&[]);
    trio.assert_needs_a_quorum(&people);
}

#[test]
fn guardians_who_spoke_while_an_old_relay_ran_do_not_vouch_for_its_lost_mailbox() {
    let (people, mut trio) = (People::new(1), Trio::new());
    trio.await_only(&OLD);
    assert!(trio.import((OLD[0], &mut old_relay(&people, [])), &people));
    (0..3).for_each(|index| trio.witness(A, &people, index, Vec::new()));
    trio.await_only(&[]);
    trio.assert_needs_a_quorum(&people);
}

#[test]
fn a_journal_that_the_cell_has_founded_before_the_wait_ends_needs_a_quorum_too() {
    for (is_before, count) in [true, false].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n))) {
        let (people, mut trio) = (People::new(1), Trio::new());
        is_before.then(|| trio.found(&people));
        trio.await_only(&OLD);
        trio.found(&people);
        for key in &OLD[..count] {
            assert!(trio.import((*key, &mut old_relay(&people, [])), &people));
        }
        trio.await_only(&[]);
        trio.assert_needs_a_quorum(&people);
    }
}

#[test]
fn a_journal_that_is_founded_after_the_wait_is_current_though_an_import_is_repeated() {
    let (people, mut trio) = (People::new(1), Trio::new());
    trio.await_only(&OLD);
    trio.await_only(&[]);
    trio.found(&people);
    assert!(trio.import((OLD[0], &mut old_relay(&people, [])), &people));
    assert_eq!(trio.layout.not_awaiting(OLD[0]).as_ref(), Ok(trio.layout.plan()));
    assert_eq!(trio.gap_at(B, &people), None);
}

#[test]
fn each_body_of_an_object_is_checked_in_either_bucket() {
    let people = People::new(1);
    let (mut old, from) = with_bucket(&people);
    old.give(A, &people, chunks(&people, 20).0);
    old.run(HAUL_MS);
    let pages = old.backup(A, &people);
    let sound = from.state().objects.clone();
    let copy_to_one_with = |objects| {
        let to = MemoryBucket::default();
        to.state().objects = objects;
        let copy = |it: &Entry| match it {
            Entry::Page(page) => copy_objects(page, Some(&from), &to).unwrap(),
            Entry::PushRecord(..) => true,
        };
        (pages.iter().all(copy), to.state().objects == sound)
    };
    let mut cut = sound.clone();
    cut.values_mut().for_each(|it| it.truncate(10));
    assert_eq!([Default::default(), cut.clone()].map(copy_to_one_with), [(true, true); 2]);
    *from.state().objects.values_mut().next().unwrap().last_mut().unwrap() ^= 1;
    assert_eq!([Default::default(), cut].map(copy_to_one_with), [(false, false); 2]);
    assert_eq!(copy_to_one_with(sound.clone()), (true, true));
}

#[test]
fn a_restore_names_a_mailbox_whose_objects_the_bucket_lacks() {
    let people = People::new(1);
    let ((mut old, its), (mut new, other)) = (with_bucket(&people), with_bucket(&people));
    old.give(A, &people, chunks(&people, 20).0);
    old.run(HAUL_MS);
    let restore = Request::Give(Source::Backup, old.backup(A, &people));
    assert_eq!(new.request(A, restore.clone()).1, Reply::Given(vec![people.id]));
    other.state().objects = its.state().objects.clone();
    assert_eq!(new.request(A, restore).1, Reply::Given(Vec::new()));
}

#[test]
fn an_early_question_costs_no_second_refill_under_a_list_that_names_only_the_service() {
    let (people, mut trio) = (People::new(1), Trio::new());
    let service = Contact { key: trio.layout.service(), address: None };
    for site in Site::ALL {
        trio.relay(site).mailboxes().follow_list(service.key, 1, std::slice::from_ref(&service));
    }
    trio.await_only(&OLD);
    let mut old = old_relay(&people, []);
    let not_awaited = Trio::new().pages_of((OLD[0], &mut old), &people);
    trio.request(A, Request::Give(Source::Import, not_awaited));
    trio.fetch(B, &people);
    assert!(OLD.iter().all(|key| trio.import((*key, &mut old), &people)));
    trio.await_only(&[]);
    trio.assert_needs_a_quorum(&people);
}

#[test]
fn a_save_that_waited_for_a_refill_comes_across_once_the_cell_has_what_it_follows() {
    let (people, mut trio) = (People::new(1), Trio::new());
    let (first, let_go) = save(&people, 0, None, 1);
    let (second, waiting) = save(&people, 0, Some(let_go), 2);
    let (mut trimmed, mut whole) =
        (old_relay(&people, [save(&people, 0, None, 1).0, second]), old_relay(&people, [first]));
    let trim = |_: &mut _, Replica { journal, rows, .. }: &mut Replica| {
        let place = journal.find(rows, &let_go)?.unwrap();
        journal.forget_up_to(rows, place).and_then(|()| start_again(journal, rows, 0))
    };
    let now = trimmed.now();
    trimmed.relay(A).mailboxes().transact(people.id, now, trim).unwrap().unwrap();
    trio.await_only(&OLD);
    assert!(!trio.import((OLD[0], &mut trimmed), &people));
    assert!(trio.import((OLD[1], &mut whole), &people) && !trio.holds(A, &people, waiting));
    trio.await_only(&[]);
    assert_eq!(trio.gap_at(B, &people), Some(Gap::Lost));

    let mut trio = Trio::new();
    trio.await_only(&OLD);
    assert!(!trio.import((OLD[0], &mut trimmed), &people));
    assert!(trio.import((OLD[1], &mut whole), &people));
    assert!(trio.import((OLD[0], &mut trimmed), &people));
    trio.await_only(&[]);
    trio.assert_needs_a_quorum(&people);
    let phone = trio.fetch(C, &people);
    assert!(trio.was_shown(phone, &people, waiting) && trio.gap(phone).is_none());
}

#[test]
fn an_import_leaves_out_what_the_cell_holds_whichever_is_ahead() {
    let (people, mut trio) = (People::new(1), Trio::new());
    let mut old = [3, 4].map(|count| old_relay(&people, chunks(&people, count).0));
    trio.await_only(&OLD);
    let sent = [0, 1, 1, 0].map(|place| {
        let pages = trio.pages_of((OLD[place], &mut old[place]), &people);
        let bytes: usize = pages.iter().map(Entry::bytes).sum();
        assert_eq!(trio.request(A, Request::Give(Source::Import, pages)).1, Reply::Given(vec![]));
        bytes / CHUNK_BYTES
    });
    assert_eq!(sent, [3, 1, 0, 0]);
}

#[test]
fn a_compaction_between_two_imports_comes_across() {
    for earlier in [4, 8] {
        let (people, mut trio) = (People::new(1), Trio::new());
        let (goods, head) = chunks(&people, 8);
        let mut old = old_relay(&people, goods);
        trio.await_only(&OLD);
        assert!(
            trio.import((OLD[0], &mut old_relay(&people, chunks(&people, earlier).0)), &people)
        );
        old.compact(&people, head, Span { first: 1, count: 6 });
        assert!(trio.import((OLD[1], &mut old), &people));
        trio.await_only(&[]);
        assert!(trio.holds(B, &people, head));
        trio.assert_needs_a_quorum(&people);
        let bytes: usize = trio.backup(B, &people).iter().map(Entry::bytes).sum();
        assert_eq!(bytes / CHUNK_BYTES, 2);
    }
}

#[test]
fn no_object_is_condemned_while_an_import_may_yet_name_it() {
    let people = People::new(1);
    let ((mut trio, bucket), object) = (with_bucket(&people), [9; 8]);
    bucket.state().objects.insert((people.id, object), vec![1]);
    bucket.state().former_stores.insert(object[0]);
    for awaited in [&OLD[1..], &[]] {
        trio.await_only(awaited);
        let now = trio.now();
        trio.relay(A).mailboxes().note_listed(people.id, &[object], now).unwrap();
        trio.fetch(A, &people);
        trio.run(HAUL_MS);
        assert_eq!(bucket.uncondemned().is_empty(), awaited.is_empty());
    }
}

/// The command gives each old relay's pages one at a time, and ends its wait once all have had a reply. After each
/// step it may be killed and begin again, and any relay may be killed, or come back with an older disk.
#[test]
fn whatever_is_killed_a_current_answer_has_the_mail_of_both_old_relays() {
    let people = People::new(1);
    let [(one, one_head), (other, other_head)] = [0, 1].map(|it| save(&people, it, None, 1));
    let mut old = [one, other].map(|goods| old_relay(&people, [goods]));
    for seed in 0..40 {
        let (mut trio, rng) = (Trio::new(), &mut Rng::new([seed; 32]));
        trio.await_only(&OLD);
        let (mut done, mut given, mut older) =
            (0, 0, trio.disks.each_ref().map(MemoryDisk::snapshot));
        let check = |trio: &mut Trio, site| {
            let phone = trio.fetch(site, &people);
            let is_current = trio.is_answered(phone) && trio.gap(phone).is_none();
            let has_all =
                [one_head, other_head].iter().all(|it| trio.was_shown(phone, &people, *it));
            assert!(has_all || !is_current, "seed {seed}");
            is_current
        };
        let mut pages = Vec::new();
        while done < OLD.len() {
            if given == 0 {
                pages = trio.pages_of((OLD[done], &mut old[done]), &people);
            }
            let [site, victim] = [(); 2].map(|()| Site::in_turn(rng.below(3) as usize));
            let mut clerk =
                trio.clerk(site, Request::Give(Source::Import, pages[given..=given].into()));
            let steps = 1 << rng.below(7);
            let reply =
                (0..steps).find_map(|_| (trio.run(1), clerk.poll(&|| trio.now()).unwrap()).1);
            drop(clerk);
            given = match reply {
                Some(Reply::Given(lacking)) if lacking.is_empty() => given + 1,
                _ => given * rng.below(2) as usize,
            };
            if given == pages.len() {
                (done, given) = (done + 1, 0);
                trio.await_only(&OLD[done..]);
            }
            let fault = rng.below(4);
            if fault < 2 {
                trio.kill(victim);
                (fault == 0)
                    .then(|| trio.disks[victim.index()].restore_data(&older[victim.index()]));
                check(&mut trio, victim.others()[0]);
                trio.start(victim);
                older[site.index()] = trio.disks[site.index()].snapshot();
            }
            check(&mut trio, victim);
        }
        trio.run(OUT_MS);
        trio.assert_needs_a_quorum(&people);
        assert!(Site::ALL.into_iter().all(|site| check(&mut trio, site)), "seed {seed}");
    }
}

#[test]
fn a_backup_is_refused_at_once_while_an_import_is_awaited() {
    let mut trio = Trio::new();
    trio.await_only(&OLD[..1]);
    assert!(matches!(trio.request(A, ALL).1, Reply::Invalid(why) if why.contains("import")));
    trio.await_only(&[]);
    assert!(matches!(trio.request(A, ALL).1, Reply::Listed(_)));
}
