//! A draft's backup, and acceptances that wait for long.

use std::collections::BTreeMap;

use kinfold_core::crypto::Rng;
use kinfold_core::*;

use crate::upkeep::rot_a_run;
use crate::world::*;

const NEW: usize = SPARE[0];
const HEADER_BYTES: usize = 24;
const DAY_S: u64 = 24 * 3600;

type Values = BTreeMap<Key, Vec<u8>>;

fn key(seed: u8) -> BackupKey {
    BackupKey::generate(&mut Rng::new([seed; 32]))
}

/// A draft with values at each edge of a chunk, and with some that are replaced or deleted.
fn draft() -> World {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    for name in ["deleted", "0"] {
        world.put(OWNER, name, b"old");
    }
    world.call(OWNER, |node| node.delete(&"deleted".into())).unwrap();
    for (seed, length) in (0..).zip([0, 1, 65_536, 65_537, 131_072, 700_000, 9]) {
        let key = Key::new(["", "photos"][usize::from(seed % 2)], length.to_string());
        world.call(OWNER, |node| node.put(&key, &bytes(seed, length))).unwrap();
    }
    world
}

fn values(world: &mut World, phone: usize) -> Values {
    let read = |node: &mut Node| {
        let mut values = Values::new();
        for context in node.contexts()? {
            for entry in node.list(&context, "", None, usize::MAX, Scope::Latest)? {
                values.insert(entry.key, node.read(&entry.versions[0])?);
            }
        }
        Ok(values)
    };
    world.call(phone, read).unwrap()
}

fn back_up_while(world: &mut World, mut meanwhile: impl FnMut(&mut World)) -> Vec<u8> {
    let (mut backup, mut file) =
        (world.call(OWNER, |it| it.begin_backup(&key(1), &[])).unwrap(), vec![]);
    loop {
        meanwhile(world);
        match world.call(OWNER, |node| node.backup_piece(&mut backup)).unwrap() {
            Some(piece) => file.extend(piece),
            None => return file,
        }
    }
}

fn back_up(world: &mut World) -> Vec<u8> {
    back_up_while(world, |_| {})
}

fn restore(world: &mut World, key: &BackupKey, file: &[u8]) -> Result<BackupSummary> {
    let mut restore = world.call(NEW, |node| node.begin_restore(key))?;
    for piece in file.chunks(300_001) {
        world.call(NEW, |node| node.restore_piece(&mut restore, piece))?;
    }
    world.call(NEW, |node| node.finish_restore(restore))
}

/// The header, and then each page with its length.
fn parts(file: &[u8]) -> Vec<&[u8]> {
    let (header, mut rest) = file.split_at(HEADER_BYTES);
    let mut parts = vec![header];
    while let Some(length) = rest.first_chunk() {
        parts.extend(rest.split_off(..4 + u32::from_le_bytes(*length) as usize));
    }
    parts
}

#[track_caller]
fn refusal(world: &mut World, file: &[u8]) -> String {
    let Err(Error::Invalid(why)) = restore(world, &key(1), file) else {
        panic!("it was not refused")
    };
    assert_eq!(world.call(NEW, Node::situation), Ok(Situation::New));
    assert!(world.peers[NEW].disk.size().1 < 10_000, "pages were left behind");
    why
}

#[test]
fn the_old_and_the_restored_draft_found_two_identities_with_the_same_values() {
    let mut world = draft();
    let (file, saved) = (back_up(&mut world), values(&mut world, OWNER));
    let summary = restore(&mut world, &key(1), &file).unwrap();
    assert_eq!((summary.values, summary.bytes), (7, saved.values().flatten().count() as u64));
    assert!(summary.made_s.abs_diff(1_800_000_000) < 60);
    let journals = [OWNER, NEW].map(|owner| world.found(owner, &[], &GUARDIANS, 0));
    assert_ne!(journals[0], journals[1]);
    world.only(&Vec::from_iter(0..=NEW));
    for (phone, journal) in [OWNER, NEW].into_iter().zip(journals) {
        let status = world.call(phone, |node| node.status(journal)).unwrap();
        assert_eq!((status.phase, status.pending_facts), (Phase::Active, 0));
        assert!(values(&mut world, phone) == saved);
    }
}

#[test]
fn a_backup_grows_only_with_the_values_so_it_has_no_room_for_a_key() {
    let mut world = World::unfounded(2, |_| {});
    world.call(OWNER, Node::create_identity).unwrap();
    world.enlist(OWNER, Role::Guardian, &GUARDIANS);
    // The first page has its kind, the salt, a list of heads and the date, and the last only its kind.
    let empty = HEADER_BYTES + 2 * (4 + 28) + (1 + 16 + 1 + 5) + 1;
    assert_eq!(back_up(&mut world).len(), empty);
    // A ward's note holds a revocation that a seat's key has signed.
    world.found(OWNER, &[], &GUARDIANS, 0);
    world.found(NEW, &[], &[OWNER, 2, 3, 4, 5], 0);
    world.only(&Vec::from_iter(0..=NEW));
    assert!(world.call(OWNER, |node| node.status(node.own_journal().unwrap())).unwrap().facts > 0);
    let file = back_up(&mut world);
    // The next save shows how long the head of that log is.
    let head = postcard::to_stdvec(&world.put(OWNER, "note", b"")).unwrap();
    assert_eq!(file.len(), empty + head.len());
}

fn may_replace(world: &mut World, phone: usize, file: &[u8]) -> bool {
    let start = &file[..file.len().min(BACKUP_START_BYTES)];
    match world.call(phone, |node| node.begin_backup(&key(1), start)) {
        Err(Error::Refused(_)) => false,
        begun => begun.map(|_| true).unwrap(),
    }
}

#[test]
fn a_backup_never_replaces_the_only_copy_of_an_orphan() {
    for is_lost in [false, true] {
        let mut world = draft();
        let damage = |world: &mut World, from_end| {
            rot_a_run(world, OWNER, from_end);
            world.restart(OWNER);
            world.scrub(OWNER);
            world.run_for(60_000);
        };
        world.put(OWNER, "film", &bytes(1, 600_000));
        world.put(OWNER, "photo", &bytes(2, 600_000));
        damage(&mut world, 7);
        let orphans = world.call(OWNER, |node| node.orphans(None, 9)).unwrap();
        assert!(matches!(&orphans[..], [only] if only.key.name == "photo"));
        let first = back_up(&mut world);
        assert!(may_replace(&mut world, OWNER, &first));
        match is_lost {
            true => damage(&mut world, 2),
            false => drop(world.call(OWNER, |node| node.keep_orphan(&orphans[0])).unwrap()),
        }
        world.run_for(60_000);
        assert_eq!(values(&mut world, OWNER).contains_key(&"photo".into()), !is_lost);
        assert_eq!(may_replace(&mut world, OWNER, &first), !is_lost);
    }
}

#[test]
fn a_backup_replaces_only_one_whose_saves_the_phone_holds() {
    let mut world = draft();
    let first = back_up(&mut world);
    world.put(OWNER, "later", b"only in the second");
    let second = back_up(&mut world);
    for file in [&first[..], &second, &second[..1000], b""] {
        assert!(may_replace(&mut world, OWNER, file));
    }
    assert!(
        !may_replace(&mut world, OWNER, b"milk") && !may_replace(&mut world, OWNER, &first[..40])
    );

    world.call(NEW, Node::create_identity).unwrap();
    assert!(!may_replace(&mut world, NEW, &first));
    restore(&mut world, &key(1), &first).unwrap();
    world.put(NEW, "own", b"only on the new phone");
    world.restart(NEW);
    assert!(may_replace(&mut world, NEW, &first) && !may_replace(&mut world, NEW, &second));
    let mut backup = world.call(NEW, |node| node.begin_backup(&key(1), &first)).unwrap();
    let third = world.call(NEW, |node| node.backup_piece(&mut backup)).unwrap().unwrap();
    assert!(may_replace(&mut world, NEW, &third) && !may_replace(&mut world, OWNER, &third));

    world.found(NEW, &[], &GUARDIANS, 0);
    assert!(may_replace(&mut world, NEW, &first) && may_replace(&mut world, NEW, &third));
}

#[test]
fn a_backup_that_is_cut_reordered_or_mixed_restores_nothing() {
    let mut world = draft();
    world.call(OWNER, |node| node.delete(&Key::new("photos", "700000"))).unwrap();
    let (file, other) = (back_up(&mut world), back_up(&mut world));
    let (own, others) = (parts(&file), parts(&other));
    for at in 1..own.len() {
        let start = own[..at].concat();
        for cut in [0, 2, own[at].len() - 1] {
            assert!(refusal(&mut world, &[&start, &own[at][..cut]].concat()).contains("cut short"));
        }
        let changed = |change: &dyn Fn(&mut Vec<&[u8]>)| {
            let mut changed = own.clone();
            change(&mut changed);
            changed.concat()
        };
        let mut spoilt = vec![
            changed(&|it| _ = it.remove(at)),
            changed(&|it| it.insert(at, it[at])),
            changed(&|it| it.swap(at, at % (own.len() - 1) + 1)),
            [&own[..at], &others[at..=at], &own[at + 1..]].concat().concat(),
            [&own[..=at], &others[(at + 1).min(own.len() - 1)..]].concat().concat(),
        ];
        spoilt.push(file.clone());
        spoilt[5][start.len() + 9] ^= 1;
        spoilt.iter().for_each(|file| _ = refusal(&mut world, file));
    }
    for at in 0..HEADER_BYTES + 4 {
        let mut file = file.clone();
        file[at] ^= 1;
        refusal(&mut world, &file);
    }
    assert!(refusal(&mut world, &[&file[..], &other].concat()).contains("past its last page"));
    assert!(refusal(&mut world, b"milk").contains("not the backup of a draft"));
    assert!(refusal(&mut world, b"").contains("empty"));
    let wrong = restore(&mut world, &key(2), &file);
    assert!(matches!(wrong, Err(Error::Refused(why)) if why.contains("no typo")));
    restore(&mut world, &key(1), &file).unwrap();
}

#[test]
fn a_backup_has_the_values_as_they_were_when_it_began() {
    let mut world = draft();
    (0..600).for_each(|name| _ = world.put(OWNER, &format!("z{name:03}"), &bytes(0, 3000)));
    let (saved, mut last) = (values(&mut world, OWNER), 600);
    // Each rename moves a value from ahead of the backup to behind it.
    let file = back_up_while(&mut world, |world| {
        last -= 1;
        let (from, to) = (Key::new("", format!("z{last:03}")), Key::new("", format!("!{last}")));
        let edits = [KeyEdit::Put(to, bytes(0, 3000)), KeyEdit::Delete(from)];
        world.call(OWNER, |node| node.apply(&edits, &[])).unwrap();
        world.call(OWNER, |node| node.put(&Key::new("photos", "700000"), b"replaced")).unwrap();
    });
    restore(&mut world, &key(1), &file).unwrap();
    assert!(values(&mut world, NEW) == saved);
}

#[test]
fn a_restore_fills_an_empty_draft_and_never_mixes_with_saves() {
    let mut world = draft();
    let file = back_up(&mut world);
    let journal = world.call(NEW, Node::create_identity).unwrap();
    let mut late = world.call(NEW, |node| node.begin_restore(&key(1))).unwrap();
    world.call(NEW, |node| node.restore_piece(&mut late, &file)).unwrap();
    restore(&mut world, &key(1), &file).unwrap();
    assert_eq!(world.own(NEW), Some(journal));
    world.put(NEW, "0", b"newer");
    assert!(matches!(world.call(NEW, |node| node.finish_restore(late)), Err(Error::Refused(_))));
    assert!(matches!(restore(&mut world, &key(1), &file), Err(Error::Refused(_))));
    assert_eq!(world.get(NEW, "0", Scope::Latest), Ok(vec![b"newer".to_vec()]));
}

#[test]
fn a_restore_that_a_restart_interrupts_is_refused() {
    let mut world = draft();
    let file = back_up(&mut world);
    let mut begun = world.call(NEW, |node| node.begin_restore(&key(1))).unwrap();
    world.call(NEW, |node| node.restore_piece(&mut begun, &file)).unwrap();
    world.restart(NEW);
    assert!(matches!(world.call(NEW, |node| node.finish_restore(begun)), Err(Error::Refused(_))));
    assert_eq!(world.call(NEW, Node::situation), Ok(Situation::New));
}

#[test]
fn a_backup_that_does_not_fit_leaves_no_draft() {
    let mut world = draft();
    let (file, saved) = (back_up(&mut world), values(&mut world, OWNER));
    // The second has room for the values, and not for their facts.
    for quota in [500_000, saved.values().flatten().count() as u64] {
        world.set_quota(&[NEW], quota);
        assert!(matches!(restore(&mut world, &key(1), &file), Err(Error::Full { .. })));
        assert_eq!(world.own(NEW), None);
    }
    world.set_quota(&[NEW], 10 << 20);
    restore(&mut world, &key(1), &file).unwrap();
    assert!(values(&mut world, NEW) == saved);
}

#[test]
fn the_backup_of_a_brimful_draft_fits_the_same_quota() {
    let mut world = World::unfounded(2, |_| {});
    world.set_quota(&[OWNER, NEW], 1_000_000);
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    // In the order of their keys, photos and notes take turns, and a photo comes last.
    for (kind, length) in [("photo", 70_000), ("a", 9000), ("b", 300), ("c", 20), ("d", 0)] {
        let mut put = |number| {
            let key = Key::new("", format!("{:02}{kind}", 99 - number));
            world.call(OWNER, |node| node.put(&key, &bytes(0, length)))
        };
        assert!(matches!((0..99).find_map(|it| put(it).err()), Some(Error::Full { .. })));
    }
    let (file, saved) = (back_up(&mut world), values(&mut world, OWNER));
    restore(&mut world, &key(1), &file).unwrap();
    assert!(values(&mut world, NEW) == saved);
}

#[test]
fn a_backup_that_just_does_not_fit_leaves_an_empty_draft_alone() {
    restore_into_the_least_quota(0);
}

#[test]
fn a_backup_that_just_does_not_fit_leaves_alone_a_draft_that_has_lost_its_folder() {
    restore_into_the_least_quota(3);
}

#[test]
fn a_draft_that_has_lost_the_saves_of_many_sittings_is_told_to_begin_afresh() {
    let (mut world, file, journal) = with_a_draft_that_has_lost(40);
    let restored = restore(&mut world, &key(1), &file);
    assert!(matches!(restored, Err(Error::Refused(why)) if why.contains("abandon")));
    assert_eq!(world.own(NEW), Some(journal), "the draft is gone");
    world.call(NEW, Node::abandon_identity).unwrap();
    restore(&mut world, &key(1), &file).unwrap();
    let saved = values(&mut world, OWNER);
    assert!(values(&mut world, NEW) == saved);
    saved.keys().for_each(|key| _ = world.call(NEW, |it| it.put(key, b"later")).unwrap());
}

/// A backup, and another phone's draft that has lost its folder after saving those keys in `sittings`, if any.
fn with_a_draft_that_has_lost(sittings: u8) -> (World, Vec<u8>, JournalId) {
    let mut world = draft();
    let (file, saved) = (back_up(&mut world), values(&mut world, OWNER));
    let journal = world.call(NEW, Node::create_identity).unwrap();
    for sitting in 0..sittings {
        saved.keys().for_each(|key| _ = world.call(NEW, |it| it.put(key, &[sitting])).unwrap());
        (sitting + 1 == sittings).then(|| world.peers[NEW].disk.wipe());
        world.restart(NEW);
    }
    (world, file, journal)
}

/// Raises the quota byte by byte.
fn restore_into_the_least_quota(sittings: u8) {
    let (mut world, file, journal) = with_a_draft_that_has_lost(sittings);
    let saved = values(&mut world, OWNER);
    let value_bytes = saved.values().flatten().count() as u64;
    let fits = (value_bytes..).find(|quota| {
        world.set_quota(&[NEW], *quota);
        let restored = restore(&mut world, &key(1), &file);
        assert_eq!(world.own(NEW), Some(journal), "the draft is gone");
        !matches!(restored, Err(Error::Full { .. }))
    });
    assert!(values(&mut world, NEW) == saved);
    world.journal = journal;
    assert!(fits.unwrap() > value_bytes, "its facts were not weighed");
    assert!(fits.unwrap() <= world.status(NEW).bytes, "it was refused though it fitted");
}

#[test]
fn an_acceptance_shows_when_it_expires_and_renews_with_no_second_call() {
    let mut world = draft();
    let accept = |world: &mut World, phone| {
        let invitation = world.call(OWNER, |node| node.invite(Role::Guardian)).unwrap();
        let acceptance = world.call(phone, |node| node.accept(&invitation)).unwrap();
        let is_renewal = world.call(OWNER, |node| node.is_renewal(&acceptance)).unwrap();
        world.call(OWNER, |node| node.admit(&acceptance)).unwrap();
        (acceptance, is_renewal)
    };
    let first = GUARDIANS.map(|phone| accept(&mut world, phone));
    let guardians = Vec::from_iter(first.iter().map(|(it, _)| it.phone()));
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    let expires_s = first[0].0.expires_s().unwrap();
    assert_eq!(expires_s, world.time(OWNER).wall_s + 30 * DAY_S);
    assert!(first.iter().all(|(_, is_renewal)| !is_renewal));

    world.pass(29 * DAY_S);
    let (early, is_renewal) = accept(&mut world, GUARDIANS[0]);
    assert!(is_renewal && early.expires_s() == Some(expires_s + 29 * DAY_S));
    world.pass(2 * DAY_S);
    // This forgets the four that have expired.
    assert!(matches!(world.call(OWNER, |node| node.found(&[], &holders)), Err(Error::Refused(_))));
    for (phone, (before, _)) in GUARDIANS.into_iter().zip(&first) {
        let (again, is_renewal) = accept(&mut world, phone);
        assert!(is_renewal && again.code() == before.code());
    }
    assert!(!accept(&mut world, NEW).1);
    world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
    assert_eq!(world.call(OWNER, |node| node.is_renewal(&first[1].0)), Ok(false));
    world.only(&ROSTER);
    assert_eq!(world.status(OWNER).pending_facts, 0);
}
