//! Signing in, as the example server checks it with an outside JOSE library.

#[path = "../../examples/sign_in/door.rs"]
mod door;

use kinfold::{
    Admission, Contact, Error, IdentityId, JournalId, LookUpOptions, LookedUp, Operation,
    OperationId, OperationState, PeerKey, Phone, PhoneOptions, Relay, RelayList, RelayOptions,
    Role, look_up,
};
use kinfold_core::crypto::SigningSecret;
use serde_json::json;
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};

use self::door::{Door, check};
use crate::cluster::{Cluster, PATIENCE, connect, eventually, found, soon};

const AUDIENCE: &str = "https://app.example";

async fn sign(phone: &Phone, nonce: &str) -> String {
    let claims = json!({ "aud": AUDIENCE, "nonce": nonce }).to_string();
    eventually("an active device", async || phone.sign(&claims).await.ok()).await
}

async fn finish(phone: &Phone, id: OperationId) {
    assert!(matches!(soon(phone.wait_operation(id)).await, Ok(OperationState::Done(_))));
}

fn options(cluster: &Cluster) -> LookUpOptions {
    LookUpOptions { at_most: PATIENCE, ..LookUpOptions::new(cluster.contacts.clone()) }
}

/// The keys, once a mailbox has the commit that begins `epoch`.
async fn keys(cluster: &Cluster, ids: (JournalId, IdentityId), epoch: u64) -> LookedUp {
    eventually("a commit", async || {
        let found = look_up(ids.0, ids.1, None, &options(cluster)).await.unwrap();
        (found.doubts.is_empty() && found.key_set.epoch == epoch).then_some(found)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_checks_across_a_rotation_and_fails_after_a_removal_or_a_recovery() {
    let cluster = Cluster::start(3).await;
    let (ann, guardians, journal) = cluster.family().await;
    let identity = ann.status(journal).await.unwrap().identity.unwrap();
    let tablet = cluster.phone("tablet").await;
    let acceptance = tablet.accept(&ann.invite(Role::Device).await.unwrap()).await.unwrap();
    ann.admit(&acceptance).await.unwrap();
    tablet.connect().await.unwrap();
    finish(&ann, ann.propose(Operation::AddDevice(tablet.key())).await.unwrap()).await;

    let tokens = [sign(&ann, "one").await, sign(&tablet, "two").await];
    let checks = async |epoch: u64| {
        let set = keys(&cluster, (journal, identity), epoch).await.key_set.to_json();
        assert!(check(&tokens[0], &set, identity, "https://other.example").is_err());
        tokens.each_ref().map(|token| check(token, &set, identity, AUDIENCE).is_ok())
    };
    assert_eq!(checks(1).await, [true, true]);
    finish(&ann, ann.propose(Operation::Rotate).await.unwrap()).await;
    assert_eq!(checks(2).await, [true, true]);

    // No relay has heard of any removal, and Ann's app tells the server at once.
    let (door, members) =
        (Door::new(AUDIENCE, cluster.contacts.clone()), ann.status(journal).await.unwrap().members);
    let names = async |phone: &Phone, leaving: Option<&Phone>| {
        let kid =
            leaving.map(|it| members.iter().find(|member| member.phone == it.key()).unwrap().kid);
        let claims = json!({ "aud": AUDIENCE, "nonce": door.nonce().unwrap(), "leaving": kid });
        door.sign_in(journal, &phone.sign(&claims.to_string()).await.unwrap()).await.is_ok()
    };
    assert!(names(&tablet, None).await && names(&ann, Some(&tablet)).await);
    assert!(!names(&tablet, None).await && names(&ann, None).await);
    assert!(names(&tablet, Some(&ann)).await && names(&ann, None).await);

    // A thief keeps it offline, so it goes on signing.
    tablet.disconnect().await.unwrap();
    finish(&ann, ann.propose(Operation::RemoveDevice(tablet.key())).await.unwrap()).await;
    assert_eq!(checks(3).await, [true, false]);
    let door = Door::new(AUDIENCE, cluster.contacts.clone());
    let signs_in = async |phone: &Phone| {
        let token = sign(phone, &door.nonce().unwrap()).await;
        let first = door.sign_in(journal, &token).await.map_err(|why| why.to_string());
        assert!(door.sign_in(journal, &token).await.is_err(), "a nonce is good once");
        first
    };
    let refused = Err("no device has that key".to_owned());
    assert_eq!((signs_in(&ann).await, signs_in(&tablet).await), (Ok(identity), refused.clone()));

    ann.disconnect().await.unwrap();
    let new = cluster.phone("new").await;
    let link = guardians[0].recovery_link(journal).await.unwrap();
    let (recovery, request) = new.recover(&link).await.unwrap();
    new.connect().await.unwrap();
    for guardian in &guardians[..3] {
        let question = guardian.hand_request(&request).await.unwrap();
        guardian.answer(journal, question, true).await.unwrap();
    }
    finish(&new, recovery).await;
    assert_eq!(checks(4).await, [false, false]);
    assert_eq!((signs_in(&new).await, signs_in(&ann).await), (Ok(identity), refused));
    assert_eq!(keys(&cluster, (journal, identity), 4).await.key_set.generation, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_key_signs_in_until_an_identity_takes_its_account_over() {
    let cluster = Cluster::start(2).await;
    let door = Door::new(AUDIENCE, cluster.contacts.clone());
    let [key, other] = [(); 2].map(|()| kinfold::new_backup_key().unwrap());
    let token = |key: &kinfold::BackupKey, aud: &str, nonce: &str| {
        key.sign(&json!({ "aud": aud, "nonce": nonce }).to_string()).unwrap()
    };
    let fresh = |key| token(key, AUDIENCE, &door.nonce().unwrap());
    let (first, typed) = (fresh(&key), key.to_string().to_lowercase().parse().unwrap());
    let account = door.sign_in_draft(&first).unwrap();
    assert!(door.sign_in_draft(&first).is_err(), "a nonce is good once");
    assert_eq!(door.sign_in_draft(&fresh(&typed)).unwrap(), account);
    assert_ne!(door.sign_in_draft(&fresh(&other)).unwrap(), account);
    assert!(
        door.sign_in_draft(&token(&key, "https://other.example", &door.nonce().unwrap())).is_err()
    );
    let [claimed, signed] = [&key, &other].map(fresh);
    let forged =
        [claimed.rsplit_once('.').unwrap().0, signed.rsplit_once('.').unwrap().1].join(".");
    assert!(door.sign_in_draft(&forged).is_err());

    let (ann, _guardians, journal) = cluster.family().await;
    let identity = ann.status(journal).await.unwrap().identity.unwrap();
    keys(&cluster, (journal, identity), 0).await;
    let nonce = door.nonce().unwrap();
    let (device, draft) = (sign(&ann, &nonce).await, token(&key, AUDIENCE, &nonce));
    assert!(
        door.sign_in_draft(&device).is_err()
            && door.link(journal, &device, &fresh(&key)).await.is_err()
    );
    assert_eq!(door.link(journal, &device, &draft).await.unwrap(), identity);
    assert!(
        door.sign_in_draft(&fresh(&key)).unwrap_err().to_string().contains("has an identity now")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_look_up_says_when_no_mailbox_answers_and_a_changed_token_fails() {
    let cluster = Cluster::start(2).await;
    let (ann, _guardians, journal) = cluster.family().await;
    let identity = ann.status(journal).await.unwrap().identity.unwrap();
    let (first, options) = (keys(&cluster, (journal, identity), 0).await, options(&cluster));

    let [token, other] = [sign(&ann, "one").await, sign(&ann, "two").await];
    let [signed, signature] = [&token, &other].map(|it| it.rsplit_once('.').unwrap());
    let set = first.key_set.to_json();
    assert!(check(&token, &set, identity, AUDIENCE).is_ok());
    assert!(check(&format!("{}.{}", signed.0, signature.1), &set, identity, AUDIENCE).is_err());
    assert!(check(&token, &set, IdentityId([1; 32]), AUDIENCE).is_err());

    let stranger = look_up(journal, IdentityId([1; 32]), None, &options).await;
    assert!(matches!(stranger, Err(Error::NotFound(_))), "{stranger:?}");
    for relay in &cluster.relays {
        relay.kill().await;
    }
    let again = look_up(journal, identity, Some(&first.state), &options).await.unwrap();
    assert_eq!((again.key_set.keys, again.key_set.as_of), (first.key_set.keys, None));
    assert_eq!(again.doubts.len(), 3);
    assert!(matches!(look_up(journal, identity, None, &options).await, Err(Error::Io(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_while_mailboxes_were_down_is_not_missed() {
    let mut cluster = Cluster::start(3).await;
    let (all, secret) = (cluster.contacts.clone(), SigningSecret::from_bytes([9; 32]));
    let (path, operator) = (cluster.home("relays.toml"), Some(PeerKey(secret.public())));
    RelayList::sign(2, all[..2].to_vec(), &secret).unwrap().save(&path).unwrap();
    let restart = async |cluster: &mut Cluster, index: usize| {
        let (relay_list, admission) = (Some(path.clone()), Some(Admission::Open));
        let options =
            RelayOptions { relay_list, operator, admission, ..cluster.relay_options(index) };
        cluster.relays[index] = Relay::start(options).await.unwrap();
    };
    for index in 0..3 {
        cluster.relays[index].close().await.unwrap();
        restart(&mut cluster, index).await;
    }
    let mut phones = Vec::new();
    for name in ["ann", "tablet", "bob", "cy", "di", "ed", "flo"] {
        let options = PhoneOptions { operator, ..cluster.phone_options(name) };
        phones.push(Phone::open(options).await.unwrap());
    }
    let [ann, tablet, guardians @ ..] = &phones[..] else { unreachable!() };
    let journal = found(ann, guardians).await;
    let identity = ann.status(journal).await.unwrap().identity.unwrap();
    let acceptance = tablet.accept(&ann.invite(Role::Device).await.unwrap()).await.unwrap();
    ann.admit(&acceptance).await.unwrap();
    connect(&phones).await;
    finish(ann, ann.propose(Operation::AddDevice(tablet.key())).await.unwrap()).await;
    cluster.contacts.truncate(2);
    let find = async |cluster: &Cluster, spares: &[Contact]| {
        let options = LookUpOptions { spares: spares.to_vec(), ..options(cluster) };
        let LookedUp { key_set, doubts, .. } = look_up(journal, identity, None, &options).await?;
        Ok::<_, Error>((key_set.keys.len(), key_set.as_of.is_some(), doubts.len()))
    };
    let is_on_both = async || (find(&cluster, &all).await.ok()? == (2, true, 0)).then_some(());
    eventually("both mailboxes to have the tablet", is_on_both).await;
    assert_eq!(find(&cluster, &[]).await.unwrap(), (2, true, 1));

    tablet.disconnect().await.unwrap();
    // An app that ships with only the listed relays has no spare to wait for.
    assert_eq!(find(&cluster, &all[..2]).await.unwrap(), (2, true, 0));
    for relay in &cluster.relays[..2] {
        relay.close().await.unwrap();
    }
    let closed_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let removal = ann.propose(Operation::RemoveDevice(tablet.key())).await.unwrap();
    for phone in guardians.iter().chain([ann]).cycle().take(4 * 6) {
        phone.disconnect().await.unwrap();
        phone.sync(PATIENCE).await.unwrap();
    }
    let state = ann.operations().await.unwrap().into_iter().find(|it| it.0 == removal);
    assert!(
        matches!(state, Some((_, OperationState::Committed(_) | OperationState::Done(_)))),
        "{state:?}"
    );

    // Only the spare has the commit.
    for phone in &phones {
        phone.disconnect().await.unwrap();
    }
    for index in 0..2 {
        restart(&mut cluster, index).await;
    }
    assert_eq!(find(&cluster, &all).await.unwrap(), (1, true, 2));
    assert_eq!(find(&cluster, &[]).await.unwrap(), (2, true, 1));
    let options = LookUpOptions { spares: all[..2].to_vec(), ..options(&cluster) };
    let set = look_up(journal, identity, None, &options).await.unwrap().key_set;
    assert!(set.keys.len() == 2 && set.as_of.is_some_and(|it| it <= closed_s), "{set:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_on_an_unsigned_list_must_answer_too() {
    let cluster = Cluster::start(3).await;
    let (ann, _guardians, journal) = cluster.family().await;
    let identity = ann.status(journal).await.unwrap().identity.unwrap();
    keys(&cluster, (journal, identity), 0).await;
    // A version of the app that lists only this relay commits through it.
    let spare = kinfold_core::mailboxes(&journal.0, &cluster.contacts, 3)[2];
    let options = LookUpOptions { spares: vec![spare.clone()], ..options(&cluster) };
    let find = async || look_up(journal, identity, None, &options).await.unwrap().doubts;
    assert!(find().await.is_empty());
    let index = cluster.contacts.iter().position(|it| it == spare).unwrap();
    cluster.relays[index].kill().await;
    assert_eq!(find().await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_look_up_dials_again_if_its_link_ends_amid_the_answer() {
    /// More than a handshake, and less than a genesis.
    const FIRST_LINK_BYTES: u64 = 1_500;
    let cluster = Cluster::start(1).await;
    let (ann, _guardians, journal) = cluster.family().await;
    let identity = ann.status(journal).await.unwrap().identity.unwrap();
    keys(&cluster, (journal, identity), 0).await;
    let (mut contact, door) = (cluster.contacts[0].clone(), TcpListener::bind("127.0.0.1:0").await);
    let door = door.unwrap();
    let relay = contact.address.replace(door.local_addr().unwrap().to_string()).unwrap();
    let links = tokio::spawn(async move {
        for bytes in [FIRST_LINK_BYTES, u64::MAX] {
            let (mut near, _) = door.accept().await.unwrap();
            let mut far = TcpStream::connect(&relay).await.unwrap();
            let ((mut asks, mut back), (answers, mut on)) = (near.split(), far.split());
            let mut answers = answers.take(bytes);
            tokio::select! { _ = copy(&mut asks, &mut on) => {}, _ = copy(&mut answers, &mut back) => {} }
        }
    });
    let options = LookUpOptions { relays: vec![contact], ..options(&cluster) };
    assert!(look_up(journal, identity, None, &options).await.unwrap().doubts.is_empty());
    soon(links).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_phone_that_is_frozen_for_a_move_does_not_sign() {
    let cluster = Cluster::start(1).await;
    let (ann, _guardians, _) = cluster.family().await;
    let before = sign(&ann, "one").await;
    ann.move_out(&cluster.phone("new").await.request_move().await.unwrap()).await.unwrap();
    let frozen = ann.sign(r#"{"aud": "app", "nonce": "one"}"#).await;
    assert!(matches!(&frozen, Err(Error::Refused(why)) if why.contains("frozen")), "{frozen:?}");
    ann.move_cancel().await.unwrap();
    assert_eq!(sign(&ann, "one").await, before);
}
