//! Making one key set of what each of a journal's mailboxes has shown.

use super::inquiry::{Answer, Inquiry};
use super::state::{Trail, Verified};
use super::{Jwk, KeySet, KeyState, LookedUp};
use crate::crypto::SigningSecret;
use crate::wire::{Gap, HomeTag, Vouched};
use crate::{Cause, Contact, Error, IdentityId, JournalId, Result, Shortfall};

/// One look-up of an identity's keys. It needs no store and no vault.
pub struct LookUp {
    ids: (JournalId, IdentityId),
    earlier: Option<Verified>,
    trail: Trail,
}

impl LookUp {
    /// A look-up that goes on from the state of an `earlier` one.
    pub fn new(
        journal: JournalId,
        identity: IdentityId,
        earlier: Option<&KeyState>,
    ) -> Result<Self> {
        let trail = earlier.map(|state| state.trail.clone()).unwrap_or_default();
        let (ids, earlier) = ((journal, identity), earlier.map(|state| (*state.last).clone()));
        if let Some(other) = earlier.as_ref().filter(|it| (it.journal, it.epoch.identity) != ids) {
            let (journal, identity) = (other.journal, other.epoch.identity);
            return Err(Error::Invalid(format!(
                "the earlier state is that of identity {identity:.12} in journal {journal:.12}"
            )));
        }
        Ok(Self { ids, earlier, trail })
    }

    /// The inquiry at one mailbox. Its links must be made with `key`, which is a throwaway one.
    pub fn inquiry(&self, mailbox: Contact, key: &SigningSecret) -> Inquiry {
        // A state with no trail gets one from the whole chain.
        Inquiry::new(
            mailbox,
            self.ids,
            key,
            self.earlier.clone().filter(|_| !self.trail.is_empty()),
        )
    }

    /// The keys at the end of the longest chain. `inquiries` are those of all the journal's
    /// mailboxes, whether or not they have ended. `spares` are those of the phones' spare relays, or
    /// `None` if it is not known which those are.
    pub fn finish(self, inquiries: &[Inquiry], spares: Option<&[Inquiry]>) -> Result<LookedUp> {
        let all = Vec::from_iter(inquiries.iter().chain(spares.unwrap_or_default()));
        let trail = self.one_trail(&all)?;
        let ends = all.iter().flat_map(|it| &it.last).chain(&self.earlier);
        let last = ends.max_by_key(|it| it.epoch.number);
        let asked = HomeTag::of(inquiries.iter().map(|it| it.relay.key));
        let unheard = unheard_spares(inquiries, spares);
        let doubt = |it| doubt(it, last.map(|it| it.epoch.number), asked, unheard.as_deref());
        let doubts = Vec::from_iter(inquiries.iter().filter_map(doubt));
        let Some(last) = last else {
            let why = format!("no mailbox has shown that identity: {}", doubts.join("; "));
            return Err(match inquiries.iter().map(|it| it.answer).all(is_denial) {
                true => Error::NotFound(why),
                false => Error::Io(why),
            });
        };
        let epoch = &last.epoch;
        let key_set = KeySet {
            keys: epoch.devices.iter().map(|device| Jwk::new(device.seat.key)).collect(),
            identity: epoch.identity,
            epoch: epoch.number,
            generation: epoch.generation,
            // Nothing can follow a deletion.
            from_current_mailbox: (doubts.is_empty() && !inquiries.is_empty()) || epoch.has_ended(),
        };
        Ok(LookedUp { key_set, state: KeyState { last: Box::new(last.clone()), trail }, doubts })
    }

    /// The trail of the one chain of which all that was shown, now or earlier, must be a part.
    fn one_trail(&self, inquiries: &[&Inquiry]) -> Result<Trail> {
        let mut trail = self.trail.clone();
        let earlier = self.earlier.iter().map(|it| (&it.epoch.number, &it.mark));
        let mut shown = earlier.chain(inquiries.iter().flat_map(|it| &it.marks));
        let seen = shown.find(|(at, it)| *trail.entry(**at).or_insert(it.short()) != it.short());
        let proved = inquiries.iter().find_map(|it| match it.answer {
            Answer::Halted(number) => Some(number.saturating_add(1)),
            _ => None,
        });
        match proved.or(seen.map(|(number, _)| *number)) {
            Some(number) => Err(Error::Refused(format!(
                "this identity has two chains that differ by epoch {number}, and guardians have \
                 signed both: trust none of its keys"
            ))),
            // A first trail must have no hole, since no later look-up would fill that.
            None if self.trail.is_empty() && !trail.keys().copied().eq(0..trail.len() as u64) => {
                Ok(Trail::new())
            }
            None => Ok(trail),
        }
    }
}

/// Why one of the mailboxes that were `asked` does not show that the keys of epoch `last` are current.
/// Only a quorum's word does, and never the lack of a sign to the contrary.
fn doubt(
    inquiry: &Inquiry,
    last: Option<u64>,
    asked: HomeTag,
    unheard_spares: Option<&str>,
) -> Option<String> {
    let relay = &inquiry.relay;
    let is_level = inquiry.marks.keys().last().copied() == last;
    let cause = match inquiry.answer {
        // A commit from a time when it was down has warned another.
        Answer::Whole(None | Some(Gap::Downtime)) if is_level => {
            let why = match inquiry.vouched {
                Some(Vouched::For(home)) if home == asked => unheard_spares?,
                Some(Vouched::For(_)) => {
                    "its guardians name other relays as the home, so give the list that they use"
                }
                Some(Vouched::Warned) => {
                    "its guardians are dropping a device's key, so ask again once they have committed that"
                }
                Some(Vouched::No) => {
                    "it needs the word of a quorum of guardians, so ask again once they have synced"
                }
                None => "its relay needs an upgrade",
            };
            return Some(format!("{relay} may lack a commit: {why}"));
        }
        Answer::Whole(_) | Answer::Halted(_) => Cause::Refilling,
        Answer::Short(Cause::Denied) => return Some(format!("{relay} holds no such identity")),
        Answer::Short(cause) => cause,
        Answer::Bad => return Some(format!("{relay} sent what does not verify")),
    };
    Some(Shortfall { cause, peer: Some(relay.clone()), journals: Vec::new() }.to_string())
}

/// Why a commit may have gone through a spare unseen, if it may.
fn unheard_spares(mailboxes: &[Inquiry], spares: Option<&[Inquiry]>) -> Option<String> {
    let Some(spares) = spares else {
        let why = "its phones may have used spares, so name the relays that the app ships with";
        return mailboxes.iter().any(Inquiry::has_signed_list).then(|| why.into());
    };
    // One that has banned the journal may have carried a commit before that.
    let has_answered = |it: &&Inquiry| {
        matches!(it.answer, Answer::Whole(_) | Answer::Short(Cause::Denied | Cause::Refilling))
    };
    let silent = spares.iter().find(|it| !has_answered(it))?;
    Some(format!("the spare {} has not shown what it holds", silent.relay))
}

fn is_denial(answer: Answer) -> bool {
    matches!(answer, Answer::Short(Cause::Denied | Cause::Banned))
}
