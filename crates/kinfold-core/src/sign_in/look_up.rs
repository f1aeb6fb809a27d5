//! Making one key set of what each of a journal's mailboxes has shown.

use std::collections::BTreeMap;

use super::inquiry::{Answer, Inquiry};
use super::state::Verified;
use super::{Jwk, KeySet, KeyState, LookedUp};
use crate::crypto::SigningSecret;
use crate::wire::Gap;
use crate::{Cause, Contact, Error, IdentityId, JournalId, PeerKey, Result, Shortfall};

/// One look-up of an identity's keys. It needs no store and no vault.
pub struct LookUp {
    ids: (JournalId, IdentityId),
    earlier: Option<Verified>,
    /// The journal's mailboxes, if an earlier look-up has found them.
    home: Vec<PeerKey>,
}

impl LookUp {
    /// A look-up that goes on from the state of an `earlier` one.
    pub fn new(
        journal: JournalId,
        identity: IdentityId,
        earlier: Option<&KeyState>,
    ) -> Result<Self> {
        let home = earlier.map(|state| state.home.clone()).unwrap_or_default();
        let (ids, earlier) = ((journal, identity), earlier.map(|state| (*state.last).clone()));
        if let Some(other) = earlier.as_ref().filter(|it| (it.journal, it.epoch.identity) != ids) {
            let (journal, identity) = (other.journal, other.epoch.identity);
            return Err(Error::Invalid(format!(
                "the earlier state is that of identity {identity:.12} in journal {journal:.12}"
            )));
        }
        Ok(Self { ids, earlier, home })
    }

    /// The inquiry at one mailbox. Its links must be made with `key`, which is a throwaway one.
    pub fn inquiry(&self, mailbox: Contact, key: &SigningSecret) -> Inquiry {
        Inquiry::new(mailbox, self.ids, key, self.earlier.clone())
    }

    /// The keys at the end of the longest chain. `inquiries` are those of all the journal's
    /// mailboxes, whether or not they have ended. `spares` are those of the phones' spare relays, or
    /// `None` if it is not known which those are.
    pub fn finish(self, inquiries: &[Inquiry], spares: Option<&[Inquiry]>) -> Result<LookedUp> {
        let all = Vec::from_iter(inquiries.iter().chain(spares.unwrap_or_default()));
        self.check_one_chain(&all)?;
        let ends = all.iter().flat_map(|it| &it.last).chain(&self.earlier);
        let last = ends.max_by_key(|it| it.epoch.number);
        // A mailbox that was only down can lack nothing that all the others lack too.
        let has_heard_mailboxes = inquiries
            .iter()
            .all(|it| matches!(it.answer, Answer::Whole(None | Some(Gap::Downtime))));
        // No mailbox knows what has gone through a spare.
        let unheard = unheard_spares(inquiries, spares);
        // Only a signed list moves a home. Elsewhere, a stolen device can pass the journal off as new.
        let may_be_home = self.home.is_empty() || inquiries.iter().any(Inquiry::has_signed_list);
        let doubt = |inquiry: &Inquiry| {
            if !may_be_home && !self.home.contains(&inquiry.relay.key) {
                let why = "an earlier look-up found it on other relays, so give that list";
                return Some(format!("{} is not this identity's home: {why}", inquiry.relay));
            }
            let is_level = inquiry.marks.keys().last() == last.map(|it| &it.epoch.number);
            let cause = match inquiry.answer {
                Answer::Whole(gap)
                    if is_level
                        && ((gap.is_none() && !inquiry.is_service) || has_heard_mailboxes) =>
                {
                    let unused = "no device has used it since its relay was upgraded";
                    let why = unheard.as_deref().or(inquiry.may_be_unused.then_some(unused));
                    return why.map(|why| format!("{} may lack a commit: {why}", inquiry.relay));
                }
                Answer::Whole(_) | Answer::Halted(_) => Cause::Refilling,
                Answer::Short(cause) => cause,
                Answer::Bad => return Some(format!("{} sent what does not verify", inquiry.relay)),
            };
            Some(match cause {
                Cause::Denied => format!("{} holds no such identity", inquiry.relay),
                _ => Shortfall { cause, peer: Some(inquiry.relay.clone()), journals: Vec::new() }
                    .to_string(),
            })
        };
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
            from_current_mailbox: doubts.len() < inquiries.len() || epoch.has_ended(),
        };
        let home = match may_be_home && key_set.from_current_mailbox {
            true => inquiries.iter().filter(|it| !disowns(it)).map(|it| it.relay.key).collect(),
            false => self.home,
        };
        Ok(LookedUp { key_set, state: KeyState { last: Box::new(last.clone()), home }, doubts })
    }

    fn check_one_chain(&self, inquiries: &[&Inquiry]) -> Result<()> {
        let mut marks =
            BTreeMap::from_iter(self.earlier.iter().map(|it| (it.epoch.number, it.mark)));
        let mut shown = inquiries.iter().flat_map(|it| &it.marks);
        let seen = shown.find(|(number, mark)| marks.entry(**number).or_insert(**mark) != *mark);
        let proved = inquiries.iter().find_map(|it| match it.answer {
            Answer::Halted(number) => Some(number.saturating_add(1)),
            _ => None,
        });
        match proved.or(seen.map(|(number, _)| *number)) {
            Some(number) => Err(Error::Refused(format!(
                "this identity has two chains that differ by epoch {number}, and guardians have \
                 signed both: trust none of its keys"
            ))),
            None => Ok(()),
        }
    }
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

/// Whether it has answered as a relay outside the home does.
fn disowns(inquiry: &Inquiry) -> bool {
    is_denial(inquiry.answer)
        || matches!(inquiry.answer, Answer::Whole(Some(Gap::Lost | Gap::Moved)))
}

fn is_denial(answer: Answer) -> bool {
    matches!(answer, Answer::Short(Cause::Denied | Cause::Banned))
}
