//! What the core asks of `Cells`.

use std::sync::{Barrier, mpsc};
use std::thread;

use kinfold::service::{Followed, List, Postgres};
use kinfold::{Cells, DiskError, PeerKey, RecordSwap, RelayOptions, Swap};

use super::{Mailbox, Rows, connect, connect_caching, journal, start_cells};
use crate::support::{Rig, until};

#[test]
#[ignore = "needs ./test-service"]
fn two_relays_share_two_cells() {
    let rig = start_cells(2);
    let stores = [0, 1].map(|relay| connect(&rig, relay));
    let caching = [0, 1].map(|relay| connect_caching(&rig, relay, 64 << 20));
    a_mailbox_is_an_ordered_map(&rig, &stores);
    a_mailbox_is_an_ordered_map(&rig, &caching);
    of_two_swaps_one_wins_and_the_other_leaves_nothing(&rig, &stores);
    a_leaf_that_is_gone_is_damage_only_if_the_newest_head_names_it(&rig, &stores);
    a_swap_loses_to_a_commit_that_is_under_way_and_does_not_wait_for_it(&rig, &stores[0]);
    a_swap_that_takes_room_loses_once_another_relay_has_taken_that(&stores, 80);
    seats_are_found_in_all_cells(&stores);
    records_and_lists_are_shared(&stores);
    a_commit_is_news_to_the_other(&stores);
    rows_that_replace_each_other_leave_the_base_alone(&rig, &caching);

    let [first, second] = stores;
    let leases = |store: &Postgres| [0, 1].map(|cell| store.leads(cell));
    first.take_duties();
    until("both leases", || (leases(&first) == [true; 2]).then_some(()));
    second.take_duties();
    let is_shared =
        || leases(&first) != leases(&second) && leases(&first).iter().rev().eq(&leases(&second));
    until("one lease each", || is_shared().then_some(()));
    drop(first);
    until("the lease to pass on", || (second.leads(0) && second.leads(1)).then_some(()));
}

/// Its relay has yet to hear of the other's upload, since it reads each cell's size only once a second.
#[test]
#[ignore = "needs ./test-service"]
fn uploads_to_two_cells_at_once_keep_to_a_services_limit() {
    let rig = start_cells(2);
    for _ in 0..20 {
        let stores = [0, 1].map(|relay| connect(&rig, relay));
        a_swap_that_takes_room_loses_once_another_relay_has_taken_that(&stores, 1000);
    }
}

#[test]
#[ignore = "needs ./test-service"]
fn of_two_commits_that_race_in_two_cells_at_most_one_takes_the_last_room() {
    let rig = start_cells(2);
    let (stores, start) = ([0, 1].map(|relay| connect(&rig, relay)), Barrier::new(2));
    for _ in 0..5 {
        until("empty cells", || stores.iter().all(|it| it.held_bytes() == 0).then_some(()));
        let race = |(store, partition)| {
            let mut mailbox = Mailbox::open(store, journal(partition)).unwrap();
            mailbox.held_bytes_max = 10_000;
            start.wait();
            mailbox.put(b"photo", &[1; 20_000]).unwrap().then_some(partition)
        };
        let winners = thread::scope(|scope| {
            let racers = [(&stores[0], 1), (&stores[1], 1000)];
            racers.map(|it| scope.spawn(move || race(it))).map(|it| it.join().unwrap())
        });
        assert!(winners.contains(&None), "the store is over its limit");
        for partition in winners.into_iter().flatten() {
            let mut mailbox = Mailbox::open(&stores[0], journal(partition)).unwrap();
            mailbox.forget();
            assert!(mailbox.swap().unwrap());
        }
    }
}

#[test]
#[ignore = "needs ./test-service"]
fn a_relay_that_starts_without_a_cell_counts_what_that_held() {
    let rig = start_cells(2);
    let first = connect(&rig, 0);
    until("a swap", || Mailbox::open(&first, journal(1000)).ok()?.put(b"photo", &[1; 20_000]).ok());
    let noted = "select count(*) from kinfold.sizes where held_bytes >= 20000";
    until("a note of its size", || (rig.sql(0, noted).unwrap() == "1").then_some(()));
    drop(first);
    assert_absent_cell_counts(&rig);
}

/// A relay that stops within a second of its commit leaves no note either.
#[test]
#[ignore = "needs ./test-service"]
#[should_panic(expected = "the absent cell's size")]
fn known_issue_a_relay_that_starts_without_a_cell_counts_what_no_other_cell_has_noted() {
    let rig = start_cells(2);
    let first = super::connect_with(&rig, 0, 0, |it| _ = it.cells.remove("cell0"));
    until("a swap", || Mailbox::open(&first, journal(1000)).ok()?.put(b"photo", &[1; 20_000]).ok());
    drop(first);
    assert_absent_cell_counts(&rig);
}

/// The second cell holds 20 KB.
fn assert_absent_cell_counts(rig: &Rig) {
    rig.sql(1, "alter database kinfold connection limit 0").unwrap();

    let options = RelayOptions::load(&rig.relay_settings(0).unwrap()).unwrap();
    let key = PeerKey(kinfold::open_key_file(&options.key_file).unwrap().public());
    let second = Postgres::connect(&options.service.unwrap(), key, 0).unwrap();
    for (held_bytes_max, has_room) in [(10_000, false), (100_000, true)] {
        let has_won = until("its one cell", || {
            let mut mailbox =
                Mailbox { held_bytes_max, ..Mailbox::open(&second, journal(1)).ok()? };
            mailbox.put(b"note", b"1").ok()
        });
        assert_eq!(has_won, has_room, "it has the absent cell's size wrong");
    }
}

/// To the second relay, that cell is like one that is down, which must stop no other.
#[test]
#[ignore = "needs ./test-service"]
#[should_panic(expected = "over its limit")]
fn known_issue_a_relay_keeps_to_a_services_limit_though_it_cannot_reach_a_cell_that_others_fill() {
    let rig = start_cells(2);
    let options = RelayOptions::load(&rig.relay_settings(1).unwrap()).unwrap();
    let key = PeerKey(kinfold::open_key_file(&options.key_file).unwrap().public());
    let mut service = options.service.unwrap();
    service.cells.remove("cell1");
    let cut_off = Postgres::connect(&service, key, 0).unwrap();
    until("its one cell", || Mailbox::open(&cut_off, journal(81)).ok());
    a_swap_that_takes_room_loses_once_another_relay_has_taken_that(
        &[connect(&rig, 0), cut_off],
        1000,
    );
}

fn a_mailbox_is_an_ordered_map(rig: &Rig, stores: &[Postgres; 2]) {
    let (mut random, mut model) = (fastrand::Rng::with_seed(1), Rows::new());
    let key = |number: u8| vec![1, 1, 1, 1, 1, number / 64, number];
    for turn in 0..40 {
        let mut mailbox = Mailbox::open(&stores[turn % 2], journal(1023)).unwrap();
        assert!(mailbox.all().unwrap() == model, "turn {turn}");
        for _ in 0..30 {
            let (number, kind) = (random.u8(..250), random.u8(..));
            match kind {
                0 => {
                    mailbox.forget();
                    model.clear();
                }
                1..16 => {
                    let gone = key(number)..key(number.saturating_add(4 * kind));
                    mailbox.rows().delete(&gone.start, &gone.end).unwrap();
                    model.retain(|key, _| !gone.contains(key));
                }
                _ => {
                    let value = vec![kind; random.usize(..if kind < 60 { 90_000 } else { 600 })];
                    mailbox.rows().put(&key(number), &value).unwrap();
                    model.insert(key(number), value);
                }
            }
            mailbox.rows().commit().unwrap();
            assert!(random.bool() || mailbox.swap().unwrap());
        }
        assert!(mailbox.all().unwrap() == model && mailbox.swap().unwrap(), "turn {turn}");
    }
    let sums = |store: &Postgres| (store.mailbox_count().unwrap(), store.held_bytes() as usize);
    let held_bytes = model.iter().map(|(key, value)| key.len() + value.len()).sum();
    until("the sums", || stores.iter().all(|it| sums(it) == (1, held_bytes)).then_some(()));
    assert_eq!(stores[0].next_mailbox(&[0, 1], None), Ok(Some(journal(1023))));
    assert_eq!(stores[0].next_mailbox(&[0], None), Ok(None));

    let mut mailbox = Mailbox::open(&stores[0], journal(1023)).unwrap();
    mailbox.forget();
    assert!(mailbox.swap().unwrap());
    assert_eq!(
        rig.sql(1, "select name from kinfold.heads union select name from kinfold.slabs union select name from kinfold.leaves").unwrap(),
        ""
    );
    until("empty sums", || (sums(&stores[1]) == (0, 0)).then_some(()));
}

fn rows_that_replace_each_other_leave_the_base_alone(rig: &Rig, stores: &[Postgres; 2]) {
    let bases =
        || rig.sql(0, "select substr(slabs, 1, 8) from kinfold.heads order by name").unwrap();
    let (mut model, mut first) = (Rows::new(), None);
    for turn in 0..60 {
        let mut mailbox = Mailbox::open(&stores[usize::from(turn % 2)], journal(77)).unwrap();
        assert!(mailbox.all().unwrap() == model, "turn {turn}");
        // First too many layers, and then too many bytes.
        let (key, value) = (vec![turn % 5], vec![turn; if turn < 30 { 20 } else { 500 }]);
        assert!(mailbox.put(&key, &value).unwrap());
        model.insert(key, value);
        first.get_or_insert_with(bases);
    }
    assert_eq!(first, Some(bases()));

    // Only a relay that is sent the base can see this.
    rig.sql(0, "update kinfold.slabs set page = set_byte(page, 0, 99)").unwrap();
    assert!(Mailbox::open(&stores[0], journal(77)).unwrap().all().unwrap() == model);
    let newcomer = connect(rig, 0);
    let opened = Mailbox::open(&newcomer, journal(77)).unwrap().opened;
    assert!(matches!(opened.rows, Err(DiskError::Damaged(_))));
}

fn of_two_swaps_one_wins_and_the_other_leaves_nothing(rig: &Rig, stores: &[Postgres; 2]) {
    let leaves = || rig.sql(0, "select count(*) from kinfold.leaves").unwrap();
    // First with no head, and then with one.
    for byte in [1, 2] {
        let [mut winner, mut loser, mut reader] =
            [0, 1, 1].map(|it| Mailbox::open(&stores[it], journal(1)).unwrap());
        assert!(reader.swap().unwrap());
        winner.fill(byte);
        loser.opened.draft.seat(PeerKey([1; 32]), true).unwrap();
        assert!(!loser.put(b"large value", &[0; 200_000]).unwrap() && !reader.swap().unwrap());
        assert_eq!(leaves(), "3");
        let check =
            Swap { id: journal(1), from: reader.opened.version, edit: None, held_bytes_max: 0 };
        reader.opened =
            stores[1].commit(0, vec![check]).unwrap().swapped.remove(0).found().unwrap();
        assert!(reader.opened.version == winner.opened.version && reader.all() == winner.all());
        assert_eq!(stores[0].seats(PeerKey([1; 32]), journal(0), 9), Ok(Vec::new()));
        assert!(Mailbox::open(&stores[1], journal(1)).unwrap().all() == winner.all());
    }
}

fn a_leaf_that_is_gone_is_damage_only_if_the_newest_head_names_it(
    rig: &Rig,
    stores: &[Postgres; 2],
) {
    let open = |relay: usize| Mailbox::open(&stores[relay], journal(1)).unwrap();
    let mut reader = open(1);
    open(0).fill(3);
    await_replay(rig);
    assert_eq!(reader.all().err(), Some(DiskError::Replaced));
    assert!(open(1).all().unwrap().values().all(|value| value[0] == 3));

    for damage in
        ["update kinfold.leaves set page = set_byte(page, 99, 9)", "delete from kinfold.leaves"]
    {
        rig.sql(0, damage).unwrap();
        await_replay(rig);
        assert!(matches!(open(1).all(), Err(DiskError::Damaged(_))), "{damage}");
    }
    rig.sql(0, "update kinfold.heads set tail = 'rot'").unwrap();
    let mut damaged = open(1);
    assert!(matches!(damaged.opened.rows, Err(DiskError::Damaged(_))));
    damaged.forget();
    assert!(damaged.swap().unwrap() && open(0).all().unwrap().is_empty());
}

/// Until then, a standby may give a leaf as it was.
fn await_replay(rig: &Rig) {
    let end = rig.sql(0, "select pg_current_wal_flush_lsn()").unwrap();
    let sql = format!("select count(*) from pg_stat_replication where replay_lsn >= '{end}'");
    until("both standbys", || (rig.sql(0, &sql).unwrap() == "2").then_some(()));
}

fn a_swap_loses_to_a_commit_that_is_under_way_and_does_not_wait_for_it(
    rig: &Rig,
    store: &Postgres,
) {
    let put = |value: &[u8]| Mailbox::open(store, journal(78)).unwrap().put(b"row", value).unwrap();
    assert!(put(b"first"));
    let sleepers = |what| {
        rig.sql(0, &format!("select {what} from pg_stat_activity where wait_event = 'PgSleep'"))
            .unwrap()
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            rig.sql(0, "begin; update kinfold.heads set tag = 1; select pg_sleep(100)").ok()
        });
        until("the other commit", || (sleepers("count(*)") == "1").then_some(()));
        assert!(!put(b"second"));
        sleepers("pg_cancel_backend(pid)");
    });
    assert!(put(b"third"));
}

fn a_swap_that_takes_room_loses_once_another_relay_has_taken_that(
    stores: &[Postgres; 2],
    taken_in: u16,
) {
    let open = |relay: usize, partition| Mailbox::open(&stores[relay], journal(partition)).unwrap();
    let (mut first, mut second) = (open(0, taken_in), open(1, 81));
    second.held_bytes_max = stores[0].held_bytes().max(stores[1].held_bytes());
    assert!(first.put(b"film", &vec![1; 4_000_000]).unwrap());
    assert!(!second.put(b"row", b"").unwrap(), "the store is over its limit");
    first.held_bytes_max = 0;
    first.forget();
    assert!(first.swap().unwrap());
    let mut again = Mailbox { held_bytes_max: 1 << 30, ..open(1, 81) };
    assert!(again.put(b"row", b"").unwrap());
    again.forget();
    assert!(again.swap().unwrap());
}

fn seats_are_found_in_all_cells(stores: &[Postgres; 2]) {
    let phone = PeerKey([2; 32]);
    for (partition, is_seated) in [(3, true), (4, true), (900, true), (4, false), (900, true)] {
        let mut mailbox = Mailbox::open(&stores[0], journal(partition)).unwrap();
        mailbox.opened.draft.seat(phone, is_seated).unwrap();
        let has_rows = mailbox.opened.version.count > 0;
        assert!(if has_rows { mailbox.swap() } else { mailbox.put(b"row", b"") }.unwrap());
    }
    let all = [(journal(3), 1), (journal(900), 2)];
    assert_eq!(stores[1].seats(phone, journal(3), 9).unwrap(), all);
    assert_eq!(stores[1].seats(phone, journal(0), 1).unwrap(), all[..1]);
    assert_eq!(stores[1].seats(phone, journal(4), 9).unwrap(), all[1..]);
}

fn records_and_lists_are_shared(stores: &[Postgres; 2]) {
    let phones = [200, 9, 1].map(|byte| PeerKey([byte; 32]));
    let swap = |store: &Postgres, changes: [(&str, &str); 3]| {
        let swaps = phones.into_iter().zip(changes);
        let swaps =
            swaps.map(|(phone, (from, to))| RecordSwap { phone, from: from.into(), to: to.into() });
        store.swap_records(&Vec::from_iter(swaps))
    };
    assert_eq!(swap(&stores[0], [("", "a"), ("", "b"), ("x", "c")]), [true, true, false].map(Ok));
    assert_eq!(swap(&stores[1], [("", "d"), ("b", ""), ("", "e")]), [false, true, true].map(Ok));
    assert_eq!(stores[0].records(&phones), ["a", "", "e"].map(|it| Ok((it.into(), 0))));
    assert_eq!(stores[0].recorded_phones(0, None, 9).unwrap(), phones[2..]);

    let ids = [journal(5), journal(800)];
    for list in [List::Banned, List::Admitted] {
        let mut followed = Followed::default();
        assert_eq!(
            [(); 2].map(|()| stores[0].set_listed(list, &ids, true).unwrap()),
            [true, false]
        );
        until("the list", || stores[1].follow(list, &mut followed).filter(|it| *it == ids));
        assert!(stores[0].set_listed(list, &ids[..1], false).unwrap());
        until("a shorter list", || {
            stores[1].follow(list, &mut followed).filter(|it| *it == ids[1..])
        });
    }
}

fn a_commit_is_news_to_the_other(stores: &[Postgres; 2]) {
    let (tell, news) = mpsc::channel();
    stores[1].on_news(move |heads| drop(tell.send(heads.map(Vec::from))));
    // More than one message has room for.
    let ids = Vec::from_iter((200..450).map(journal));
    let swaps = ids.iter().map(|id| {
        let mut mailbox = Mailbox::open(&stores[0], *id).unwrap();
        mailbox.rows().put(b"row", b"").and_then(|()| mailbox.rows().commit()).unwrap();
        Swap {
            id: *id,
            from: mailbox.opened.version,
            edit: mailbox.opened.draft.take(),
            held_bytes_max: u64::MAX,
        }
    });
    stores[0].commit(0, swaps.collect()).unwrap();
    let mut first = Mailbox::open(&stores[0], ids[0]).unwrap();
    assert!(first.put(b"row", b"more").unwrap());
    first.forget();
    assert!(first.swap().unwrap());
    let told = ids.iter().map(|id| (*id, 1)).chain([(ids[0], 2), (ids[0], 0)]);
    let (told, mut heard) = (Vec::from_iter(told), Vec::new());
    until("news", || {
        heard.extend(news.try_iter().flatten().flatten());
        heard.ends_with(&told).then_some(())
    });
}
