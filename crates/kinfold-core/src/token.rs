//! What people pass by hand. Each has a text form with a checksum.

mod claim;
mod home;
mod pin;
mod terms;

use std::fmt;
use std::str::FromStr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::claim::Claim;
pub(crate) use self::home::{Certainty, NamedHome, OperatorTag};
pub(crate) use self::pin::{Person, Pin, SignedPin};
pub(crate) use self::terms::{Inviter, Offer, Terms};
use crate::cards::CardKey;
use crate::crypto::{DataKey, SealKey, Signature, SigningSecret};
use crate::ids::{decode, encode};
use crate::limits::INVITATION_DAYS;
use crate::roster::Seat;
use crate::upgrade::tokens as earlier;
use crate::{
    ChangeToken, Contact, Error, Hash, IdentityId, JournalId, PeerKey, Role, SeatKey, text,
};

/// A phone's name and contact.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    /// The name that the phone gave itself.
    pub name: String,
    /// How to reach it.
    pub contact: Contact,
}

/// An owner's offer of a seat, which is good for 30 days. It gives no access by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// The journal.
    pub journal: JournalId,
    /// The seat's role.
    pub role: Role,
    /// The owner's name.
    pub owner: String,
    pub(crate) identity: Option<IdentityId>,
    /// The genesis and commits that the inviter held.
    pub(crate) chain: u64,
    pub(crate) contacts: Vec<Contact>,
    pub(crate) card_key: Option<CardKey>,
    pub(crate) mailboxes: Vec<Contact>,
    pub(crate) home: NamedHome,
    /// An invitation of an earlier release has none, and cannot be accepted.
    pub(crate) terms: Option<Terms>,
    /// The identity that this one succeeds, claimed by each key that one of its devices has or may yet get.
    pub(crate) claims: Vec<Claim>,
}

/// An invited phone's answer, with a fresh seat key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub(crate) accepted: Accepted,
    /// The name in the seat, for whoever has no key to read it there.
    pub(crate) name: String,
    /// Those of the invitation that it answers.
    pub(crate) terms: Option<Terms>,
    /// Whose phone it is, if that has an identity or a draft.
    pub(crate) pin: Option<SignedPin>,
}

/// The seat that an acceptance offers. Its phone's signature covers the terms too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Accepted {
    pub journal: JournalId,
    pub role: Role,
    pub seat: Seat,
    pub consent: Signature,
    signature: Signature,
}

/// What a guardian gives an owner who has lost every device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryLink {
    /// The journal.
    pub journal: JournalId,
    /// The identity.
    pub identity: IdentityId,
    /// The owner's name.
    pub owner: String,
    /// The epoch of the last genesis, recovery or guardian change. Higher is newer.
    pub generation: u64,
    pub(crate) threshold: u8,
    pub(crate) bytes: u64,
    pub(crate) contacts: Vec<Contact>,
    pub(crate) card_key: Option<CardKey>,
    pub(crate) mailboxes: Vec<Contact>,
    pub(crate) home: NamedHome,
}

/// A new phone's signed wish to become an identity's only device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    journal: JournalId,
    pub(crate) identity: IdentityId,
    pub(crate) generation: u64,
    pub(crate) seat: Seat,
    signature: Signature,
}

/// A removed phone's signed word that its seats in somebody else's journal are over. It is no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// That journal.
    pub journal: JournalId,
    /// Its owner's name.
    pub owner: String,
    pub(crate) seats: Vec<(SeatKey, Signature)>,
}

/// A new phone's wish to take the place of an old one. Whoever has it can move a phone there, so
/// only the old phone should see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveRequest(pub(crate) SealKey);

impl MoveRequest {
    /// The short code that both phones show.
    pub fn code(&self) -> String {
        text::short_code(&Hash::of("kinfold 1 move request", self))
    }
}

/// A new phone's word that it has one whole parcel on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveReceipt {
    pub(crate) parcel: Hash,
    /// False if the new phone was put back from a copy, so that it would get the data and no seats.
    pub keeps_seats: bool,
}

/// What unlocks the new phone, once the old one has erased its keys. It is of no use to any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveKey(pub(crate) DataKey);

impl Acceptance {
    /// The phone that accepted.
    pub fn phone(&self) -> PeerKey {
        self.accepted.seat.phone()
    }

    /// Its name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The role that it accepted.
    pub fn role(&self) -> Role {
        self.accepted.role
    }

    /// The short code that both phones show, to compare by voice.
    pub fn code(&self) -> String {
        text::short_code(&self.accepted.id())
    }

    /// When it can no longer be seated, by the inviter's clock. One of an earlier release has no date.
    pub fn expires_s(&self) -> Option<u64> {
        let life_s = u64::from(INVITATION_DAYS) * 24 * 3600;
        self.terms.as_ref().map(|terms| terms.offer.wall_s.saturating_add(life_s))
    }
}

impl Accepted {
    /// `phone` signs, so that nobody can claim a seat for another's phone.
    pub fn new(
        journal: JournalId,
        role: Role,
        seat: Seat,
        consent: Signature,
        terms: &Terms,
        phone: &SigningSecret,
    ) -> Self {
        let mut acceptance = Self { journal, role, seat, consent, signature: Signature::NONE };
        acceptance.signature = phone.sign(&acceptance.digest(terms));
        acceptance
    }

    pub fn is_genuine(&self, terms: &Terms) -> bool {
        self.seat.card.check().is_ok()
            && self.signature.verify(&self.seat.phone().0, &self.digest(terms))
    }

    fn digest(&self, terms: &Terms) -> Hash {
        Hash::of("kinfold 1 acceptance of terms", &(self.id(), terms))
    }

    pub fn id(&self) -> Hash {
        Hash::of("kinfold 1 acceptance", &(self.journal, self.role, &self.seat, self.consent))
    }
}

impl Request {
    /// Names the request in questions.
    pub fn id(&self) -> Hash {
        Hash::of("kinfold 1 request", &(self.journal, self.identity, self.generation, &self.seat))
    }

    /// The short code that the new phone and each guardian compare by voice.
    pub fn code(&self) -> String {
        text::short_code(&self.id())
    }

    /// The journal.
    pub fn journal(&self) -> JournalId {
        self.journal
    }

    pub(crate) fn new(link: &RecoveryLink, seat: Seat, secret: &SigningSecret) -> Self {
        Self::signed((link.journal, link.identity), link.generation, seat, secret)
    }

    pub(crate) fn signed(
        (journal, identity): (JournalId, IdentityId),
        generation: u64,
        seat: Seat,
        secret: &SigningSecret,
    ) -> Self {
        let mut request = Self { journal, identity, generation, seat, signature: Signature::NONE };
        request.signature = secret.sign(&request.id());
        request
    }

    pub(crate) fn is_genuine(&self) -> bool {
        self.seat.card.check().is_ok() && self.signature.verify(&self.seat.key.0, &self.id())
    }
}

fn parse<T: DeserializeOwned>(
    kind: &str,
    pasted: &str,
    earlier: fn(u8, &[u8]) -> Option<T>,
) -> Result<T, Error> {
    let token = match text::from_text(kind, pasted)? {
        (text::VERSION, bytes) => decode(&bytes),
        (version, bytes) => earlier(version, &bytes),
    };
    token.ok_or_else(|| Error::Invalid(format!("this {kind} is malformed")))
}

/// 0.8.0 reads at most one claim, but skips the text after a token. So any others follow as one of their own.
impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut first = self.clone();
        let further = first.claims.split_off(self.claims.len().min(1));
        f.write_str(&text::to_text("invitation", &encode(&first)))?;
        match further.is_empty() {
            true => Ok(()),
            false => write!(f, "-{}", text::to_text("claims", &encode(&further))),
        }
    }
}

impl FromStr for Invitation {
    type Err = Error;

    fn from_str(pasted: &str) -> Result<Self, Error> {
        let mut invitation = parse("invitation", pasted, earlier::invitation)?;
        if !invitation.claims.is_empty() {
            let further = parse::<Vec<Claim>>("claims", pasted, |_, _| None);
            invitation.claims.extend(further.unwrap_or_default());
        }
        Ok(invitation)
    }
}

/// The pin follows as a token of its own, which 0.9.0 skips.
impl fmt::Display for Acceptance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { accepted, name, terms, pin } = self;
        f.write_str(&text::to_text("acceptance", &encode(&(accepted, name, terms))))?;
        pin.iter().try_for_each(|pin| write!(f, "-{}", text::to_text("pin", &encode(pin))))
    }
}

impl FromStr for Acceptance {
    type Err = Error;

    fn from_str(pasted: &str) -> Result<Self, Error> {
        let (accepted, name, terms) = parse("acceptance", pasted, earlier::acceptance)?;
        // Without its pin an acceptance is as good as one of 0.9.0.
        Ok(Self { accepted, name, terms, pin: parse("pin", pasted, |_, _| None).ok() })
    }
}

macro_rules! text_form {
    ($token:ident, $kind:literal) => {
        text_form!($token, $kind, |_, bytes| decode(bytes));
    };
    ($token:ident, $kind:literal, $earlier:expr) => {
        impl fmt::Display for $token {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&text::to_text($kind, &encode(self)))
            }
        }

        impl FromStr for $token {
            type Err = Error;

            fn from_str(pasted: &str) -> Result<Self, Error> {
                parse($kind, pasted, $earlier)
            }
        }
    };
}

text_form!(Card, "card");
text_form!(ChangeToken, "changes");
text_form!(RecoveryLink, "link", earlier::link);
text_form!(Request, "request");
text_form!(Revocation, "revocation");
text_form!(MoveRequest, "move");
text_form!(MoveReceipt, "receipt");
text_form!(MoveKey, "unlock");
