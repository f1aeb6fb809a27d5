use std::collections::BTreeMap;

use proptest::prelude::*;

use super::loader::PAGE_BYTES_FULL;
use super::*;
use crate::crypto::DataKey;
use crate::limits::{INDEX_BATCH_BYTES, INDEX_SPILLS_MAX};
use crate::memory::MemoryDisk;
use crate::rows::{Rows, Table};

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

fn table() -> RowKey {
    RowKey::new(1, Table::Newest)
}

fn rows(disk: &MemoryDisk) -> Rows {
    Rows::new(disk.store()).sealing(DataKey::derive("test", b"key"))
}

/// Loads each batch, and compares the map and what was replaced with a model.
fn check(batches: &[Entries], probes: &[Vec<u8>]) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let (mut rows, mut model) = (rows(&disk), BTreeMap::new());
    for batch in batches {
        let (mut expected, mut found) = (Entries::new(), Entries::new());
        let mut note = |_: &mut Rows, key: &[u8], value: &[u8]| {
            found.push((key.to_vec(), value.to_vec()));
            Ok(())
        };
        let mut loader = Loader::new(table(), RowKey::new(1, Table::Spill));
        for (key, value) in batch {
            loader.add(&mut rows, key, value).unwrap();
            if loader.is_full() {
                loader.merge(&mut rows, &mut note).unwrap();
            }
            expected.extend(model.insert(key.clone(), value.clone()).map(|old| (key.clone(), old)));
        }
        loader.merge(&mut rows, &mut note).unwrap();
        expected.sort();
        found.sort();
        assert!(found == expected);
    }
    let mut cursor = Cursor::new(table());
    cursor.seek(&mut rows, &[]).unwrap();
    for (key, value) in &model {
        assert!(cursor.entry() == Some((key, value)));
        cursor.next(&mut rows).unwrap();
    }
    assert_eq!(cursor.entry(), None);

    let mut probes: Vec<_> = probes.iter().chain(model.keys().step_by(7)).collect();
    probes.sort();
    let mut forward = Cursor::new(table());
    for probe in probes {
        let expected = model.range(probe.clone()..).next().map(|(key, value)| (&**key, &**value));
        assert!(Cursor::new(table()).seek(&mut rows, probe).unwrap() == expected);
        assert!(forward.seek(&mut rows, probe).unwrap() == expected);
    }
    rows.commit().unwrap();
    assert!(disk.snapshot().rows().all(|(key, _)| key[5] == Table::Newest as u8));
    disk
}

fn key() -> impl Strategy<Value = Vec<u8>> {
    let part = || prop::collection::vec(prop::sample::select(vec![0, 1, 254]), 1..4);
    let middle = prop_oneof![9 => Just(0), 1 => 0..1100_usize];
    (part(), middle, part()).prop_map(|(start, middle, end)| [start, vec![1; middle], end].concat())
}

fn value() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![50 => 0..80_usize, 1 => 0..25_000_usize];
    (any::<u8>(), length).prop_map(|(byte, length)| vec![byte; length])
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn behaves_like_an_ordered_map(
        batches in prop::collection::vec(prop::collection::vec((key(), value()), 0..200), 0..8),
        probes in prop::collection::vec(key(), 50),
    ) {
        check(&batches, &probes);
    }
}

fn scattered(number: u64, keys: u64) -> Vec<u8> {
    (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) % keys).to_string().into_bytes()
}

#[test]
fn the_latest_value_wins_across_spills_and_merges() {
    let count = (INDEX_SPILLS_MAX + 4) * INDEX_BATCH_BYTES / 8000;
    let entry = |number: u64| (scattered(number, 900), number.to_le_bytes().repeat(1000));
    check(&[(0..count as u64).map(entry).collect()], &[]);
}

#[test]
fn a_key_that_fills_many_pages_of_a_spill_loses_no_entry() {
    let entry = |number: u64| (b"hot".to_vec(), number.to_le_bytes().repeat(8));
    check(&[(0..INDEX_BATCH_BYTES as u64 / 40).map(entry).collect()], &[]);
}

#[test]
fn the_spills_of_a_loader_that_never_merged_are_not_taken_for_new_ones() {
    let mut rows = rows(&MemoryDisk::default());
    let mut load = |first: u8| {
        let mut loader = Loader::new(table(), RowKey::new(1, Table::Spill));
        (0..200).for_each(|last| loader.add(&mut rows, &[first, last], &[0; 8000]).unwrap());
        loader
    };
    drop(load(2));
    load(1).merge(&mut rows, &mut |_, _, _| panic!("no key came twice")).unwrap();
    assert_eq!(Cursor::new(table()).seek(&mut rows, &[2]), Ok(None));
}

#[test]
fn entries_that_come_one_by_one_leave_no_page_nearly_empty() {
    let batch = |number| vec![(scattered(number, u64::MAX), vec![7; 40])];
    let snapshot = check(&(0..3000).map(batch).collect::<Vec<_>>(), &[]).snapshot();
    let sizes = PAGE_BYTES_FULL / 3..=PAGE_BYTES_FULL + DataKey::OVERHEAD_BYTES;
    let mut pages = snapshot.rows().filter(|(row, _)| row[6] == u8::MAX - 1).peekable();
    assert!(pages.peek().is_some() && pages.all(|(_, page)| sizes.contains(&page.len())));
}

#[test]
fn the_longest_keys_make_few_levels_in_any_order_and_no_row_shows_one() {
    let key = |number: u64| [&number.to_be_bytes()[..], &b"secret".repeat(195)].concat();
    let orders: [fn(u64) -> u64; 3] = [|n| n, |n| 1000 - n, |n| n * 7919 % 1000];
    for order in orders {
        let batches: Vec<_> = (0..1000).map(|n| vec![(key(order(n)), vec![7; 40])]).collect();
        let snapshot = check(&batches, &[]).snapshot();
        assert!(snapshot.rows().all(|(row, _)| row[6] >= u8::MAX - 1 - 10));
        let shows = |bytes: &[u8]| bytes.windows(6).any(|part| part == b"secret");
        assert!(snapshot.rows().all(|(row, page)| !shows(row) && !shows(page)));
    }
}
