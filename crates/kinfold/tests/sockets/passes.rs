//! Only a journal with a pass gets a mailbox, and it never loses that right by accident.

use std::time::Duration;

use kinfold::crypto::SigningSecret;
use kinfold::{Admission, Cause, JournalId, Pass, PeerKey, Phone, Relay, RelayOptions, SaveState};

use crate::cluster::*;

fn operator() -> SigningSecret {
    SigningSecret::from_bytes([1; 32])
}

fn require_passes(options: &mut RelayOptions) {
    (options.admission, options.operator) =
        (Some(Admission::Pass), Some(PeerKey(operator().public())));
}

async fn causes(phone: &Phone) -> Vec<Cause> {
    let report = phone.sync(PATIENCE).await.unwrap();
    assert!(report.idle, "{report:?}");
    report.shortfalls.iter().map(|shortfall| shortfall.cause).collect()
}

async fn held_bytes(relay: &Relay) -> u64 {
    relay.counters().await.unwrap().held_bytes
}

/// The phones are never online together, so only a mailbox can bring this about.
async fn acknowledge(owner: &Phone, guardians: &[Phone]) {
    let save = owner.put(&"note".into(), b"hello").await.unwrap();
    for phone in [owner].into_iter().chain(guardians).chain([owner]) {
        assert_eq!(causes(phone).await, []);
    }
    assert_eq!(owner.save_state(&save).await, Ok(SaveState::Acknowledged));
}

/// The third guardian ends the refill of a wiped mailbox.
async fn refill(owner: &Phone, guardians: &[Phone]) {
    for phone in [owner, &guardians[0], &guardians[1]] {
        assert_eq!(causes(phone).await, [Cause::Refilling]);
    }
    assert_eq!(causes(&guardians[2]).await, []);
}

/// What went wrong at other relays, in a wake that has caught up with the journal's home.
async fn excused(phone: &Phone) -> Vec<Cause> {
    let report = phone.sync(PATIENCE).await.unwrap();
    assert!(report.caught_up);
    report.excused.iter().map(|it| it.cause).collect()
}

/// Starts the only relay again, requiring passes, and perhaps with no data.
async fn restart(cluster: &mut Cluster, wipes: bool) {
    let mut options = cluster.relay_options(0);
    cluster.relays[0].close().await.unwrap();
    if wipes {
        std::fs::remove_dir_all(&options.data).unwrap();
    }
    require_passes(&mut options);
    cluster.relays[0] = Relay::start(options).await.unwrap();
}

/// Another relay, which knows of the first or not, and takes its place for `phone`.
async fn move_to_new_relay(
    cluster: &Cluster,
    index: usize,
    phone: &Phone,
    knows_first: bool,
) -> Relay {
    let mut options = cluster.relay_options(index);
    require_passes(&mut options);
    options.relays = if knows_first { cluster.contacts.clone() } else { Vec::new() };
    let relay = Relay::start(options).await.unwrap();
    phone.set_relays(vec![relay.contact()]).await.unwrap();
    relay
}

#[tokio::test]
async fn a_journal_stores_nothing_until_it_has_the_operators_pass() {
    let cluster = Cluster::start_with(1, require_passes).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    let journal = found(&ann, &guardians).await;
    ann.put(&"film".into(), &vec![7; 1 << 20]).await.unwrap();
    assert_eq!(causes(&ann).await, [Cause::NoPass]);

    assert!(ann.set_pass(&Pass::issue(JournalId([2; 32]), &operator())).await.is_err());
    let mut relabelled = Pass::issue(JournalId([2; 32]), &operator());
    relabelled.journal = journal;
    assert!(ann.set_pass(&relabelled).await.is_err());
    ann.connect().await.unwrap();
    ann.set_pass(&Pass::issue(journal, &SigningSecret::from_bytes([2; 32]))).await.unwrap();
    assert_eq!(causes(&ann).await, [Cause::NoPass]);
    assert_eq!(held_bytes(&cluster.relays[0]).await, 0);
    assert!(ann.traffic().sent_bytes < 100_000);

    // It needs no new connection.
    ann.set_pass(&Pass::issue(journal, &operator())).await.unwrap();
    tokio::time::timeout(PATIENCE, ann.wait_caught_up()).await.unwrap().unwrap();
    ann.disconnect().await.unwrap();
    acknowledge(&ann, &guardians).await;
}

#[tokio::test]
async fn a_draft_keeps_its_pass_for_when_it_is_founded() {
    let cluster = Cluster::start_with(1, require_passes).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    let journal = ann.create_identity().await.unwrap();
    ann.set_pass(&Pass::issue(journal, &operator())).await.unwrap();
    ann.close().await.unwrap();
    let ann = cluster.phone("ann").await;
    seat(&ann, &guardians).await;
    acknowledge(&ann, &guardians).await;
}

#[tokio::test]
async fn guardians_refill_wiped_and_new_relays_and_a_new_phone_recovers_with_no_pass() {
    let mut cluster = Cluster::start_with(1, require_passes).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    let journal = found(&ann, &guardians).await;
    ann.set_pass(&Pass::issue(journal, &operator())).await.unwrap();
    acknowledge(&ann, &guardians).await;
    ann.close().await.unwrap();
    restart(&mut cluster, true).await;

    let new = cluster.phone("new").await;
    let (_, request) =
        new.recover(&guardians[0].recovery_link(journal).await.unwrap()).await.unwrap();
    assert_eq!(causes(&new).await, [Cause::Denied]);
    for guardian in &guardians[..3] {
        let question = guardian.hand_request(&request).await.unwrap();
        guardian.answer(journal, question, true).await.unwrap();
    }
    for phone in guardians[..3].iter().chain([&new]).cycle().take(32) {
        causes(phone).await;
    }
    acknowledge(&new, &guardians[..3]).await;
    assert_eq!(new.history(&"note".into(), None, 9).await.unwrap().len(), 2);

    let relay = move_to_new_relay(&cluster, 1, &new, false).await;
    assert_eq!(excused(&new).await, []);
    assert!(held_bytes(&relay).await > 0);
}

#[tokio::test]
async fn a_journal_from_before_passes_keeps_its_mailboxes_and_a_later_one_gets_none() {
    let mut cluster = Cluster::start(1).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    found(&ann, &guardians).await;
    acknowledge(&ann, &guardians).await;
    // An open relay gives no pass that others would take.
    let _relay = move_to_new_relay(&cluster, 1, &ann, true).await;
    assert_eq!(excused(&ann).await, [Cause::NoPass]);
    ann.set_relays(cluster.contacts.clone()).await.unwrap();

    // The relay is wiped before any phone has woken.
    restart(&mut cluster, false).await;
    restart(&mut cluster, true).await;
    refill(&ann, &guardians).await;
    acknowledge(&ann, &guardians).await;
    for (index, knows_first, refusal) in [(2, true, None), (3, false, Some(Cause::NoPass))] {
        let relay = move_to_new_relay(&cluster, index, &guardians[index], knows_first).await;
        assert_eq!(excused(&guardians[index]).await, Vec::from_iter(refusal));
        assert_eq!(held_bytes(&relay).await > 0, knows_first);
    }
    let stranger = cluster.phone("stranger").await;
    found(&stranger, &guardians).await;
    assert_eq!(causes(&stranger).await, [Cause::NoPass]);
}

#[tokio::test]
async fn a_ban_frees_the_mailbox_and_outlasts_a_wipe_until_it_is_lifted() {
    let mut cluster = Cluster::start_with(1, require_passes).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    let journal = found(&ann, &guardians).await;
    ann.set_pass(&Pass::issue(journal, &operator())).await.unwrap();
    acknowledge(&ann, &guardians).await;
    let until = async |wanted: &[Cause]| {
        let look = async {
            while causes(&ann).await != wanted {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(PATIENCE, look).await.unwrap();
    };

    ann.connect().await.unwrap();
    assert_eq!(cluster.relay_options(0).set_banned(journal, true), Ok(true));
    until(&[Cause::Banned]).await;
    ann.disconnect().await.unwrap();
    assert_eq!(causes(&guardians[0]).await, [Cause::Banned]);
    assert_eq!(held_bytes(&cluster.relays[0]).await, 0);
    restart(&mut cluster, true).await;
    assert_eq!(causes(&ann).await, [Cause::Banned]);
    assert_eq!(cluster.relay_options(0).set_banned(journal, false), Ok(true));
    until(&[Cause::Refilling]).await;
    refill(&ann, &guardians).await;
    acknowledge(&ann, &guardians).await;
}

#[tokio::test]
async fn a_bad_line_among_the_bans_neither_lifts_one_nor_keeps_the_relay_down() {
    let mut cluster = Cluster::start_with(1, require_passes).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    let journal = found(&ann, &guardians).await;
    ann.set_pass(&Pass::issue(journal, &operator())).await.unwrap();
    let path = cluster.relay_options(0).key_file.with_added_extension("banned");
    std::fs::write(&path, format!("# spammers\n{journal}\n")).unwrap();
    restart(&mut cluster, false).await;
    assert_eq!(causes(&ann).await, [Cause::Banned]);
    assert!(cluster.relay_options(0).set_banned(journal, false).is_err());
}

#[tokio::test]
async fn a_key_for_passes_signs_them_beside_the_operator() {
    let issuer = SigningSecret::from_bytes([3; 32]);
    let with_key = |options: &mut RelayOptions| {
        require_passes(options);
        options.pass_key = Some(PeerKey(issuer.public()));
    };
    let mut cluster = Cluster::start_with(1, with_key).await;
    let guardians = cluster.guardians().await;
    for (name, signer) in [("ann", &issuer), ("bo", &operator())] {
        let owner = cluster.phone(name).await;
        let journal = found(&owner, &guardians).await;
        assert_eq!(causes(&owner).await, [Cause::NoPass]);
        owner.set_pass(&Pass::issue(journal, signer)).await.unwrap();
        assert_eq!(causes(&owner).await, []);
    }

    // A guardian gets both passes, and so fills a relay that has never heard of the first.
    assert_eq!(causes(&guardians[0]).await, []);
    guardians[0].close().await.unwrap();
    let mut options = cluster.relay_options(1);
    with_key(&mut options);
    let new = Relay::start(options).await.unwrap();
    let mut options = cluster.relay_options(0);
    with_key(&mut options);
    let list = options.relay_list.insert(cluster.home("relays.toml"));
    kinfold::RelayList::sign(1, vec![new.contact()], &operator()).unwrap().save(list).unwrap();
    cluster.relays[0].close().await.unwrap();
    cluster.relays[0] = Relay::start(options).await.unwrap();
    let mut options = cluster.phone_options("guardian-0");
    options.operator = Some(PeerKey(operator().public()));
    let guardian = Phone::open(options).await.unwrap();
    for _ in 0..2 {
        assert!(!causes(&guardian).await.contains(&Cause::NoPass));
    }
    assert!(held_bytes(&new).await > 0);
}

#[tokio::test]
async fn members_refill_a_relay_that_is_wiped_just_after_its_key_for_passes_was_replaced() {
    let [first, second] = [3, 4].map(|byte| SigningSecret::from_bytes([byte; 32]));
    let with_key = |options: &mut RelayOptions, key: &SigningSecret| {
        require_passes(options);
        options.pass_key = Some(PeerKey(key.public()));
    };
    let mut cluster = Cluster::start_with(1, |options| with_key(options, &first)).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    let journal = found(&ann, &guardians).await;
    ann.set_pass(&Pass::issue(journal, &first)).await.unwrap();
    acknowledge(&ann, &guardians).await;

    let mut options = cluster.relay_options(0);
    with_key(&mut options, &second);
    cluster.relays[0].close().await.unwrap();
    std::fs::remove_dir_all(&options.data).unwrap();
    cluster.relays[0] = Relay::start(options).await.unwrap();
    refill(&ann, &guardians).await;

    let stranger = cluster.phone("stranger").await;
    let journal = found(&stranger, &guardians).await;
    stranger.set_pass(&Pass::issue(journal, &first)).await.unwrap();
    assert_eq!(causes(&stranger).await, [Cause::NoPass]);
}

/// A service's key lies in /etc/kinfold, where the unit lets a relay write nothing.
#[test]
fn the_packaged_relay_keeps_its_lists_in_its_own_folder_wherever_its_key_is() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/relay.toml");
    let options = RelayOptions::load(path.as_ref()).unwrap();
    assert_eq!(options.admitted_file, Some("/var/lib/kinfold/relay.key.admitted".into()));
    assert_eq!(options.banned_file, Some("/var/lib/kinfold/relay.key.banned".into()));
}

#[tokio::test]
async fn phones_carry_on_under_a_relays_old_key_and_follow_a_list_with_no_upload() {
    carry_on_under_an_old_key(true).await;
}

#[tokio::test]
async fn with_a_late_first_list_they_do_so_once_a_quorum_has_woken() {
    carry_on_under_an_old_key(false).await;
}

/// Only a list from the start shows the relay that the journal has had no other mailbox.
async fn carry_on_under_an_old_key(starts_with_list: bool) {
    let mut cluster = Cluster::start(1).await;
    let (mut first, list) = (cluster.relay_options(0), cluster.home("relays.toml"));
    let signed = kinfold::RelayList::sign(1, vec![cluster.relays[0].contact()], &operator());
    signed.unwrap().save(&list).unwrap();
    (first.operator, first.relay_list) = (Some(PeerKey(operator().public())), Some(list.clone()));
    first.admission = Some(kinfold::Admission::Open);
    if starts_with_list {
        cluster.relays[0].close().await.unwrap();
        cluster.relays[0] = Relay::start(first).await.unwrap();
    }
    let mut options = cluster.phone_options("ann");
    options.operator = Some(PeerKey(operator().public()));
    let (ann, guardians) = (Phone::open(options).await.unwrap(), cluster.guardians().await);
    found(&ann, &guardians).await;
    ann.put(&"film".into(), &vec![7; 1 << 20]).await.unwrap();
    acknowledge(&ann, &guardians).await;
    let mut options = cluster.relay_options(0);
    require_passes(&mut options);
    options.old_key_files = vec![std::mem::replace(&mut options.key_file, cluster.home("new.key"))];
    options.relay_list = Some(list.clone());
    let sent_bytes = ann.traffic().sent_bytes;
    // The first list names the old key, and the second the new one. The guardian follows neither.
    for (version, left) in [(1, &[][..]), (2, &[Cause::Refilling])] {
        let listed = vec![cluster.relays[0].contact()];
        kinfold::RelayList::sign(version, listed.clone(), &operator())
            .unwrap()
            .save(&list)
            .unwrap();
        cluster.relays[0].close().await.unwrap();
        cluster.relays[0] = Relay::start(options.clone()).await.unwrap();
        if version == 1 && !starts_with_list {
            assert_eq!(causes(&ann).await, [Cause::Refilling]);
            for guardian in &guardians[..3] {
                guardian.sync(PATIENCE).await.unwrap();
            }
        }
        let report = ann.sync(PATIENCE).await.unwrap();
        assert_eq!((report.shortfalls, report.level), (Vec::new(), listed));
        assert_eq!(causes(&guardians[0]).await, left);
    }
    let before = ann.traffic();
    assert!(before.sent_bytes - sent_bytes < 50_000);
    assert_eq!(causes(&ann).await, []);
    assert_eq!(ann.traffic().connections, before.connections + 1);
}

#[tokio::test]
async fn an_empty_mailbox_under_an_old_key_is_not_taken_for_a_drafts() {
    let mut cluster = Cluster::start(1).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    found(&ann, &guardians).await;
    assert_eq!(causes(&guardians[0]).await, [Cause::Denied]);
    let mut options = cluster.relay_options(0);
    options.old_key_files = vec![std::mem::replace(&mut options.key_file, cluster.home("new.key"))];
    cluster.relays[0].close().await.unwrap();
    cluster.relays[0] = Relay::start(options).await.unwrap();
    assert_eq!(causes(&guardians[0]).await, [Cause::Denied]);
    assert_eq!(causes(&ann).await, []);
    assert_eq!(causes(&guardians[0]).await, []);
}
