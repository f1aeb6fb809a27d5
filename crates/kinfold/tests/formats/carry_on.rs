//! All the phones of a fixture and their relay are updated in place, and finish what was open.

mod successors;

use kinfold_core::{
    Holders, Node, Operation, OperationState, Phase, RelayNode, Role, Scope, Time, Trouble,
};
use serde_json::Value;

use crate::nodes::{NOW, Opening, exchange, open, open_relay};
use crate::write::{PHONES, WAIT_S};
use crate::{releases, values};

struct Family {
    phones: Vec<(&'static str, Node)>,
    relay: RelayNode,
    expected: Value,
    now: Time,
    folder: tempfile::TempDir,
}

impl Family {
    /// Each release whose fixture has every phone. Each home is opened twice, so that what the
    /// first opening migrated is read back.
    fn all() -> Vec<Self> {
        let whole = releases().into_iter().filter(|(_, shown)| shown.get("tablet").is_some());
        let family = |(folder, expected): (tempfile::TempDir, Value)| {
            let twice = |name: &str, opening| {
                open(&folder.path().join(name), opening).close().unwrap();
                open(&folder.path().join(name), opening)
            };
            let phones = PHONES.map(|name| (name, twice(name, Opening::InPlace))).into();
            open_relay(&folder.path().join("relay")).close().unwrap();
            Self {
                phones,
                relay: open_relay(&folder.path().join("relay")),
                expected,
                now: NOW,
                folder,
            }
        };
        let all: Vec<_> = whole.map(family).collect();
        assert!(!all.is_empty());
        all
    }

    fn phone(&mut self, name: &str) -> &mut Node {
        &mut self.phones.iter_mut().find(|(other, _)| *other == name).unwrap().1
    }

    fn rounds(&mut self, count: usize) {
        for _ in 0..count {
            self.phones
                .iter_mut()
                .for_each(|(_, phone)| drop(exchange(phone, &mut self.relay, &mut self.now)));
        }
    }

    fn pass(&mut self, seconds: u64) {
        self.now.monotonic_ms += seconds * 1000;
        self.now = self.now.after_sleep(seconds);
        self.phones.iter_mut().for_each(|(_, phone)| phone.set_time(self.now));
        self.relay.set_time(self.now);
    }

    fn phase(&mut self, name: &str) -> Phase {
        let phone = self.phone(name);
        phone.status(phone.journals()[0]).unwrap().phase
    }

    /// All that the owner showed, pending saves included.
    fn all_values(&self) -> Value {
        self.expected["owner"]["values"][1].clone()
    }

    /// Leaves three guardians and `kept`, and an empty relay.
    fn lose_all_but(&mut self, kept: &str) {
        self.phones.retain(|(name, _)| ["guardian", "d", "newcomer", kept].contains(name));
        self.relay = open_relay(&self.folder.path().join("new relay"));
    }

    /// The three guardians say yes to the recovery of `name`, and its waiting period passes.
    fn recover(&mut self, name: &str, link_from: &str) {
        let guardian = self.phone(link_from);
        let journal = guardian.journals()[0];
        let link = guardian.recovery_link(journal).unwrap();
        let (_, request) = self.phone(name).recover(&link).unwrap();
        for guardian in ["guardian", "d", "newcomer"] {
            let question = self.phone(guardian).hand_request(&request).unwrap();
            self.phone(guardian).answer(journal, question, true).unwrap();
        }
        self.rounds(6);
        assert_eq!(self.phase(name), Phase::Recovering, "the waiting period still holds");
        self.pass(2 * WAIT_S);
        self.rounds(10);
        assert_eq!(self.phase(name), Phase::Active);
        assert_eq!(values(self.phone(name), Scope::Settled), self.all_values());
    }
}

#[test]
fn pending_saves_are_acknowledged_and_the_open_agreement_finishes() {
    for mut family in Family::all() {
        family.rounds(8);
        for name in ["owner", "tablet"] {
            assert_eq!(values(family.phone(name), Scope::Settled), family.all_values(), "{name}");
        }
        for (id, state) in family.phone("owner").operations() {
            assert!(matches!(state, OperationState::Done(_)), "{id:?} is {state:?}");
        }
        let journal = family.phone("owner").journals()[0];
        let view = family.phone("owner").view(journal).unwrap();
        assert!(view.epoch > family.expected["owner"]["epoch"][0].as_u64().unwrap());
        for name in &PHONES[..8] {
            assert_eq!(family.phase(name), Phase::Active, "{name}");
            assert_eq!(family.phone(name).view(journal).unwrap().state, view.state, "{name}");
        }
        for name in ["removed", "leaver"] {
            assert_eq!(family.phase(name), Phase::Removed, "{name}");
        }
    }
}

#[test]
fn a_draft_keeps_its_saves_and_an_acceptance_still_gets_its_seat() {
    for mut family in Family::all() {
        assert_eq!(family.phase("draft"), Phase::Draft);
        let draft = family.phone("draft");
        let versions = draft.get(&"drafted".into(), Scope::Latest).unwrap();
        assert_eq!(draft.read(&versions[0]).unwrap(), b"alone");

        assert_eq!(family.phase("invited"), Phase::Invited);
        let invited = family.phone("invited").card().unwrap().contact.key;
        family.phone("owner").propose(Operation::AddDevice(invited)).unwrap();
        family.rounds(14);
        assert_eq!(values(family.phone("invited"), Scope::Settled), family.all_values());
    }
}

#[test]
fn a_recovery_that_was_asked_for_before_the_update_restores_everything() {
    for mut family in Family::all() {
        family.rounds(2);
        family.lose_all_but("requester");
        family.recover("requester", "guardian");
    }
}

#[test]
fn a_new_phone_recovers_everything_from_three_updated_guardians() {
    for mut family in Family::all() {
        family.rounds(8);
        family.lose_all_but("");
        let fresh = open(&family.folder.path().join("fresh"), Opening::AsItIs);
        family.phones.push(("fresh", fresh));
        family.recover("fresh", "newcomer");
    }
}

#[test]
fn a_seat_taken_after_the_update_has_an_encrypted_card_that_the_old_guardians_read() {
    let mut shows_old_names = false;
    for mut family in Family::all() {
        family.rounds(8);
        family
            .phones
            .push(("Quintessa", open(&family.folder.path().join("Quintessa"), Opening::AsItIs)));
        family.recover("Quintessa", "guardian");
        let guardian = family.phone("b");
        let journal = guardian.journals()[0];
        assert_eq!(guardian.status(journal).unwrap().members[0].name, "Quintessa");
        let chain = serde_json::to_string(&guardian.export_chain(journal).unwrap()).unwrap();
        assert!(!chain.contains("Quintessa"));
        shows_old_names |= chain.contains("tablet");
    }
    assert!(shows_old_names, "a name in the clear would not be noticed");
}

#[test]
fn a_seat_from_before_the_update_is_revoked_when_its_phone_is_removed() {
    for mut family in Family::all() {
        family.rounds(8);
        let ward = family.phone("b").journals()[0];
        family.phones.push(("other", open(&family.folder.path().join("other"), Opening::AsItIs)));
        family.phone("b").create_identity().unwrap();
        let mut enlist = |name, role| {
            let invitation = family.phone("b").invite(role).unwrap();
            let acceptance = family.phone(name).accept(&invitation).unwrap();
            family.phone("b").admit(&acceptance).unwrap();
            acceptance.phone()
        };
        let guardians =
            ["owner", "guardian", "c", "d", "friend"].map(|it| enlist(it, Role::Guardian));
        let holders =
            Holders { guardians: guardians.into(), friends: Vec::new(), threshold: 3, wait_s: 0 };
        let other = enlist("other", Role::Device);
        family.phone("b").found(&[other], &holders).unwrap();
        family.rounds(4);

        let stolen = family.phone("b").card().unwrap().contact.key;
        family.phones.retain(|(name, _)| *name != "b");
        family.phone("other").propose(Operation::RemoveDevice(stolen)).unwrap();
        family.rounds(6);
        let members = family.phone("owner").status(ward).unwrap().members;
        let seat = members.iter().find(|member| member.phone == stolen).unwrap();
        assert_eq!(seat.trouble, Some(Trouble::Revoked));
    }
}
