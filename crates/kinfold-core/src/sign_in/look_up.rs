//! Making one key set of what each of a journal's mailboxes has shown.

use std::collections::BTreeMap;

use super::inquiry::{Answer, Inquiry};
use super::state::{Trail, Verified};
use super::{Jwk, KeySet, KeyState, LookedUp};
use crate::crypto::SigningSecret;
use crate::limits::WORD_AHEAD_S_MAX;
use crate::statement::Statement;
use crate::wire::Gap;
use crate::word;
use crate::{Cause, Contact, Error, IdentityId, JournalId, Result, Shortfall};

const NO_QUORUM: &str = "no quorum of guardians has spoken for these keys: ask again once they have synced, \
    with relays and apps of 0.10.0 or later";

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
    /// `None` if it is not known which those are. `now_s` is the caller's clock, in seconds since 1970.
    pub fn finish(
        self,
        inquiries: &[Inquiry],
        spares: Option<&[Inquiry]>,
        now_s: u64,
    ) -> Result<LookedUp> {
        let all = Vec::from_iter(inquiries.iter().chain(spares.unwrap_or_default()));
        let trail = self.one_trail(&all)?;
        let ends = all.iter().flat_map(|it| &it.last).chain(&self.earlier);
        let last = ends.max_by_key(|it| it.epoch.number);
        let number = last.map(|it| it.epoch.number);
        let mut doubts = Vec::from_iter(inquiries.iter().filter_map(|it| shortfall(it, number)));
        let Some(last) = last else {
            let why = format!("no mailbox has shown that identity: {}", doubts.join("; "));
            return Err(match inquiries.iter().map(|it| it.answer).all(is_denial) {
                true => Error::NotFound(why),
                false => Error::Io(why),
            });
        };
        let epoch = &last.epoch;
        // Nothing can follow a deletion.
        let as_of = if epoch.has_ended() { Some(now_s) } else { as_of(&all, last, now_s) };
        doubts.extend(unheard_spares(inquiries, spares));
        doubts.extend(all.iter().find(|it| it.said.is_dropping && it.is_at(number)).map(|it| {
            format!("{} holds a proposal that drops a device's key, so ask again once that is committed", it.relay)
        }));
        doubts.extend(as_of.is_none().then(|| NO_QUORUM.into()));
        doubts.retain(|_| !epoch.has_ended());
        let key_set = KeySet {
            keys: epoch.devices.iter().map(|device| Jwk::new(device.seat.key)).collect(),
            identity: epoch.identity,
            epoch: epoch.number,
            generation: epoch.generation,
            as_of,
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

/// The time before which no commit had ended the `last` epoch. A word is signed, so it counts whoever shows it.
fn as_of(inquiries: &[&Inquiry], last: &Verified, now_s: u64) -> Option<u64> {
    let Verified { journal, epoch, .. } = last;
    let mut dates_s = BTreeMap::new();
    for word in inquiries.iter().flat_map(|it| &it.said.words) {
        let wall_s = word.dated.wall_s;
        if word.is_about(epoch)
            && wall_s <= now_s.saturating_add(WORD_AHEAD_S_MAX)
            && dates_s.get(&word.guardian) < Some(&wall_s)
            && word.is_genuine(*journal)
        {
            dates_s.insert(word.guardian, wall_s);
        }
    }
    // A thief may have that seat's key.
    for revocation in inquiries.iter().flat_map(|it| &it.said.revocations) {
        let Statement { author, signature, .. } = revocation;
        if dates_s.contains_key(author) && signature.verify(&author.0, &revocation.digest(*journal))
        {
            dates_s.remove(author);
        }
    }
    word::as_of(dates_s.into_values(), epoch.quorum()).map(|wall_s| wall_s.min(now_s))
}

/// Why a mailbox has not shown all the commits up to epoch `last`, or knows that it may lack some.
fn shortfall(inquiry: &Inquiry, last: Option<u64>) -> Option<String> {
    let relay = &inquiry.relay;
    let cause = match inquiry.answer {
        // A commit from a time when it was down has most likely gone through another.
        Answer::Whole(None | Some(Gap::Downtime)) if inquiry.is_at(last) => return None,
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
