//! A device that keeps the secret of its deal, and what it can read once it has left.

use super::*;
use crate::crypto::threshold::GroupSecret;
use crate::crypto::{DataKey, Peppers};
use crate::ids::encode;
use crate::journal::Journal;
use crate::node::env::record::Intent;
use crate::node::env::shares::{Label, Wrapped, derive_key};
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::{Circle, Deal};
use crate::rows::Table;
use crate::statement::Body;
use crate::{Head, Scope};

impl Node {
    /// Proposes a thief's `deal` as an operation, without which the device would take it for a cancelled one.
    pub(super) fn propose_deal(
        &mut self,
        journal: &mut Journal,
        circle: Circle,
        deal: Deal,
    ) -> Result<()> {
        self.owner().queue(Intent::Deal(circle.clone()));
        let proposer = self.env.device(journal).expect("it is a device").seat.key;
        let open = self.env.vault.own_mut().open.last_mut().expect("it is queued");
        open.proposed = Some((journal.epoch.number, proposer));
        let change = Change::Deal { circle, deal, heads: Vec::new() };
        let motion = Motion::Change { proposer, nonce: open.nonce, change };
        let body = Body::Proposal(Box::new(Proposal { prior: journal.epoch.state, motion }));
        self.env.say(journal, proposer, journal.epoch.number, body).map(drop)
    }
}

impl Stage {
    fn founded() -> Result<Self> {
        let mut stage = Self::new();
        stage.found()?;
        stage.rounds(3).map(|()| stage)
    }

    /// Lets `device` deal and keep the secret. With `strips`, it wraps the true keys without peppers.
    pub(super) fn deal_and_keep(&mut self, device: usize, strips: bool) -> Result<GroupSecret> {
        let id = self.story.journal;
        let (secret, number) = self.node(device).with(id, |node, journal| {
            let (circle, prior) = (journal.epoch.circle.clone(), journal.epoch.state);
            let (mut deal, secret) = node.owner().deal(journal, &circle)?.expect("it has the keys");
            if strips {
                let key = derive_key(&secret.sign(Label::Wrap(1).namespace(), &prior.0));
                let plain = key.decrypt(&id.0, &deal.wrapped).expect("it made the wrap");
                let (wrapped, peppers) = postcard::take_from_bytes::<Wrapped>(&plain).unwrap();
                assert!(!peppers.is_empty());
                deal.wrapped = key.encrypt(&id.0, &encode(&wrapped));
            }
            node.propose_deal(journal, circle, deal)?;
            Ok((secret, journal.root.chain))
        })?;
        (0..4).try_for_each(|_| self.finish_operations(device))?;
        assert_eq!(self.node(device).with(id, |_, journal| Ok(journal.epoch.dealt))?, number);
        Ok(secret)
    }

    pub(super) fn operate_on(&mut self, device: usize, operation: Operation) -> Result<()> {
        self.node(device).propose(operation)?;
        self.finish_operations(device)?;
        self.rounds(1)
    }

    fn write(&mut self, device: usize, name: &str) -> Result<Head> {
        let head = self.node(device).put(&name.into(), name.as_bytes())?;
        self.rounds(2).map(|()| head)
    }

    pub(super) fn reads(&mut self, device: usize, name: &str) -> Result<bool> {
        let phone = self.node(device);
        let values = phone.get(&name.into(), Scope::Settled)?;
        Ok(values.len() == 1 && phone.read(&values[0])? == name.as_bytes())
    }

    fn newest_key(&mut self, device: usize) -> Result<DataKey> {
        let id = self.story.journal;
        let key =
            self.node(device).with(id, |node, it| node.owner().data_key(it, it.root.chain))?;
        Ok(key.expect("it has the key"))
    }

    /// Whether `secret` and `peppers` open what `device` saves now.
    fn opens(&mut self, device: usize, secret: &GroupSecret, peppers: Peppers) -> Result<bool> {
        let (id, head) = (self.story.journal, self.write(device, "secret")?);
        assert!(self.reads(device, "secret")?);
        self.node(device).with(id, |node, journal| {
            let (number, state) = (journal.epoch.number, journal.epoch.state);
            let key = derive_key(&secret.sign(Label::Data(number).namespace(), &state.0));
            let place = journal.find(&mut node.env.rows, &head)?.expect("it holds its save");
            let body = journal.body(&mut node.env.rows, place)?;
            let (envelope, cipher) =
                postcard::take_from_bytes::<(u64, bool)>(body.bytes()).unwrap();
            let aad = encode(&(id, head.log, head.seq, envelope));
            Ok(key.with(peppers).decrypt(&aad, cipher).is_some())
        })
    }

    /// Recovers with only `guardians` left.
    pub(super) fn recover_with(&mut self, guardians: &[usize]) -> Result<()> {
        self.ask_to_recover(guardians)?;
        let phones = [guardians, &[NEW_PHONE]].concat().repeat(6);
        phones.into_iter().try_for_each(|phone| self.wake(&[phone, RELAY]))
    }

    pub(super) fn ask_to_recover(&mut self, guardians: &[usize]) -> Result<()> {
        let id = self.story.journal;
        let link = self.node(guardians[0]).recovery_link(id)?;
        let (_, request) = self.node(NEW_PHONE).recover(&link)?;
        for &guardian in guardians {
            self.node(guardian).hand_request(&request)?;
            self.node(guardian).answer(id, request.id(), true)?;
        }
        Ok(())
    }
}

#[test]
fn a_thief_who_has_dealt_reads_nothing_after_a_recovery() -> Result<()> {
    let mut stage = Stage::founded()?;
    let secret = stage.deal_and_keep(TABLET, false)?;
    assert!(stage.opens(OWNER, &secret, Peppers::default())?, "it still has its seat");
    let peppers = stage.newest_key(TABLET)?.peppers;
    stage.recover()?;
    assert!(!stage.opens(NEW_PHONE, &secret, peppers)?);
    Ok(())
}

#[test]
fn health_asks_for_a_deal_while_a_removed_dealer_could_read_with_one_guardians_vault() -> Result<()>
{
    let mut stage = Stage::founded()?;
    let secret = stage.deal_and_keep(TABLET, false)?;
    stage.operate_on(TABLET, Operation::ReplaceKey)?;
    assert!(!stage.node(OWNER).health()?.needs_deal, "the dealer has only replaced its key");
    stage.recover_with(&GUARDIANS[..3])?;
    let id = stage.story.journal;
    let pepper = stage.node(GUARDIANS[0]).with(id, |node, journal| {
        let record = node.env.vault.record(id)?;
        let (index, seat) = record.guardian_in(&journal.epoch.circle).expect("it is one");
        Ok(node.env.pepper(journal, &journal.epoch, seat)?.map(|pepper| (index, pepper)))
    })?;
    assert!(stage.opens(NEW_PHONE, &secret, Peppers::new(pepper))?);
    assert!(stage.node(NEW_PHONE).health()?.needs_deal);
    Ok(())
}

#[test]
fn the_peppers_that_a_dealer_got_in_a_later_seat_open_nothing_after_its_removal() -> Result<()> {
    let mut stage = Stage::founded()?;
    let secret = stage.deal_and_keep(TABLET, false)?;
    stage.operate_on(TABLET, Operation::ReplaceKey)?;
    let peppers = stage.newest_key(TABLET)?.peppers;
    assert!(stage.opens(OWNER, &secret, peppers.clone())?, "it still has a seat");

    let removal = Operation::RemoveDevice(stage.key(TABLET));
    for operation in [removal, Operation::Rotate] {
        stage.operate_on(OWNER, operation)?;
        assert!(!stage.opens(OWNER, &secret, peppers.clone())?);
        let hashed = peppers.all().iter().map(|(index, it)| (*index, it.earlier(1)));
        assert!(!stage.opens(OWNER, &secret, Peppers::new(hashed))?);
    }
    Ok(())
}

/// The founder is a dealer too. Its tablet removes it, and saves in two epochs.
pub(super) fn without_the_founder() -> Result<Stage> {
    let mut stage = Stage::founded()?;
    assert!(stage.newest_key(TABLET)?.peppers.all().is_empty());
    let removal = Operation::RemoveDevice(stage.key(OWNER));
    for (operation, name) in [(removal, "first"), (Operation::Rotate, "second")] {
        stage.operate_on(TABLET, operation)?;
        let key = stage.newest_key(TABLET)?;
        let cipher = key.encrypt(b"", b"");
        assert_eq!(key.with(Peppers::default()).decrypt(b"", &cipher), None);
        stage.write(TABLET, name)?;
    }
    Ok(stage)
}

#[test]
fn every_three_guardians_restore_what_was_saved_with_peppers() -> Result<()> {
    for set in (0..1u32 << GUARDIANS.len()).filter(|set| set.count_ones() == 3) {
        let left = (0..).zip(GUARDIANS).filter(|(index, _)| set >> index & 1 == 1);
        let mut stage = without_the_founder()?;
        stage.recover_with(&Vec::from_iter(left.map(|(_, guardian)| guardian)))?;
        assert!(stage.reads(NEW_PHONE, "first")? && stage.reads(NEW_PHONE, "second")?, "{set:b}");
    }
    Ok(())
}

#[test]
fn peppers_outlast_a_deal_in_its_wrap_or_else_in_the_handovers() -> Result<()> {
    for strips in [false, true] {
        let mut stage = without_the_founder()?;
        stage.deal_and_keep(TABLET, strips)?;
        assert!(stage.newest_key(TABLET)?.peppers.all().is_empty());
        stage.recover_with(&GUARDIANS[2..])?;
        assert!(stage.reads(NEW_PHONE, "first")? && stage.reads(NEW_PHONE, "second")?);
        let id = stage.story.journal;
        assert_eq!(stage.node(NEW_PHONE).status(id)?.unreadable_facts, 0);
        let used_handovers = stage.node(NEW_PHONE).with(id, |node, journal| {
            Ok(node.env.rows.get::<(crate::Hash, bool)>(&journal.key(Table::Handovers))?.is_some())
        })?;
        assert_eq!(used_handovers, strips);
    }
    Ok(())
}

#[test]
fn a_key_that_an_earlier_release_made_without_peppers_gets_them_when_a_fact_needs_them()
-> Result<()> {
    let mut stage = Stage::founded()?;
    stage.operate_on(OWNER, Operation::ReplaceKey)?;
    let (id, key) = (stage.story.journal, stage.newest_key(TABLET)?);
    stage.node(TABLET).with(id, |node, journal| {
        node.env.rows.delete(&journal.key(Table::DataKey).number(2))?;
        node.state.reader = Default::default();
        node.owner().keep_data_key(journal, 2, &key.with(Peppers::default()))
    })?;
    stage.write(OWNER, "with")?;
    stage.write(TABLET, "without")?;
    assert!(stage.reads(TABLET, "with")? && stage.reads(OWNER, "without")?);
    Ok(())
}

/// The first guardian has dropped the seal key of an open deal, as 0.6.0 did on a metered link. The
/// owner sleeps while the `awake` say yes.
fn with_a_dead_share(awake: &[usize], days_apart: u64) -> Result<Stage> {
    let mut stage = Stage::founded()?;
    let (id, holders) = (stage.story.journal, stage.holders(GUARDIANS));
    stage.node(OWNER).propose(Operation::SetHolders(holders))?;
    stage.wake(&[OWNER, RELAY])?;
    stage.node(GUARDIANS[0]).env.vault.set_seal_keys(id, Vec::new());
    for guardian in awake.repeat(4) {
        stage.sleep(days_apart * crate::node::DAY_S);
        stage.wake(&[guardian, RELAY])?;
        for question in stage.node(guardian).questions()? {
            stage.node(guardian).answer(id, question.id, true)?;
        }
    }
    stage.rounds(4).map(|()| stage)
}

#[test]
fn a_deal_with_a_dead_share_is_refused_though_its_guardian_wakes_last() -> Result<()> {
    let (_, state) = with_a_dead_share(&GUARDIANS[1..], 0)?.node(OWNER).operations().remove(0);
    assert!(matches!(&state, OperationState::Refused(why) if why.contains("phone 2")), "{state:?}");
    Ok(())
}

#[test]
#[should_panic = "the change has won"]
fn known_issue_a_deal_with_a_dead_share_is_refused_though_its_guardian_sleeps_for_over_a_week() {
    let (_, state) =
        with_a_dead_share(&GUARDIANS[1..], 2).unwrap().node(OWNER).operations().remove(0);
    assert!(!matches!(state, OperationState::Done(_)), "the change has won");
}

#[test]
fn a_deal_whose_share_a_staying_guardian_cannot_open_is_refused_and_can_be_made_again() -> Result<()>
{
    let mut stage = with_a_dead_share(&GUARDIANS, 0)?;
    let (id, change) = (stage.story.journal, Operation::SetHolders(stage.holders(GUARDIANS)));
    let (_, state) = stage.node(OWNER).operations().remove(0);
    assert!(matches!(&state, OperationState::Refused(why) if why.contains("phone 2")), "{state:?}");

    stage.node(OWNER).check_health()?;
    stage.rounds(2)?;
    stage.node(OWNER).propose(change)?;
    for _ in 0..5 {
        stage.rounds(1)?;
        for guardian in GUARDIANS {
            for question in stage.node(guardian).questions()? {
                stage.node(guardian).answer(id, question.id, true)?;
            }
        }
    }
    assert!(matches!(stage.node(OWNER).operations()[1], (_, OperationState::Done(_))));
    stage.write(OWNER, "note")?;
    stage.recover_with(&GUARDIANS[..3])?;
    assert!(stage.reads(NEW_PHONE, "note")?);
    Ok(())
}

#[test]
fn an_acceptance_that_an_earlier_release_admitted_expires_too() -> Result<()> {
    for days in [0, 31] {
        let mut stage = Stage::founded()?;
        let (id, invitation) =
            (stage.story.journal, stage.node(OWNER).invite(crate::Role::Device)?);
        let accepted = stage.node(NEW_PHONE).accept(&invitation)?.accepted;
        let phone = accepted.seat.phone();
        stage.node(OWNER).with(id, |node, journal| {
            node.env.rows.put(&journal.key(Table::Admitted).bytes(&phone.0), &accepted)
        })?;
        stage.sleep(days * crate::node::DAY_S);
        stage.wake(&[OWNER])?;
        assert_eq!(stage.node(OWNER).propose(Operation::AddDevice(phone)).is_ok(), days == 0);
    }
    Ok(())
}

#[test]
fn a_deal_that_was_open_at_the_upgrade_passes_nobody_over_and_is_given_up() -> Result<()> {
    let mut stage = Stage::founded()?;
    let (id, holders) = (stage.story.journal, stage.holders(GUARDIANS));
    stage.node(OWNER).propose(Operation::SetHolders(holders))?;
    let awake = [&[OWNER], &GUARDIANS[1..]].concat();
    for &phone in &awake {
        stage.wake(&[phone, RELAY])?;
        stage.node(phone).env.vault.guardian_mut(id)?.forge().held_deals.clear();
        stage.node(phone).env.vault.binding_version = 3;
        stage.node(phone).upgrade_journal(id)?;
        for question in stage.node(phone).questions()?.iter().filter(|_| phone != OWNER) {
            stage.node(phone).answer(id, question.id, true)?;
        }
    }
    for phone in awake.repeat(10) {
        stage.sleep(2 * crate::node::DAY_S);
        stage.wake(&[phone, RELAY])?;
    }
    let (_, state) = stage.node(OWNER).operations().remove(0);
    assert!(matches!(&state, OperationState::Refused(why) if why.contains("phone 2")), "{state:?}");
    Ok(())
}

#[test]
fn key_shares_for_a_recovery_that_lost_are_given_again_for_the_one_that_won() -> Result<()> {
    let mut stage = Stage::founded()?;
    stage.write(OWNER, "note")?;
    let id = stage.story.journal;
    stage.node(GUARDIANS[0]).with(id, |node, journal| {
        let record = node.env.vault.record(id)?;
        let (_, seat) = record.guardian_in(&journal.epoch.circle).expect("it is one");
        let loser = &journal.epoch.circle.friends[0];
        let sealed = loser.seal.seal(&mut node.env.rng, b"", b"").expect("its key is good");
        let body = Body::KeyShares { page: 0, sealed: vec![(loser.key, sealed)] };
        node.env.say(journal, seat, 1, body)
    })?;
    stage.recover_with(&GUARDIANS[..3])?;
    assert!(stage.reads(NEW_PHONE, "note")?);
    Ok(())
}
