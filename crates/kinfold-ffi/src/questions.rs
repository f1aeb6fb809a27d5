//! What needs a guardian's own yes.

use kinfold::{DeviceNote, Holder, JournalId, PeerKey, Role};

use crate::error::Result;
use crate::names::{Count, QuestionId, parse};
use crate::phone::Phone;

/// Something that needs a guardian's own yes. The owner's devices see recoveries too.
#[derive(uniffi::Record)]
pub struct Question {
    pub id: QuestionId,
    pub journal: JournalId,
    /// The owner's name.
    pub owner: String,
    /// The name that the asking phone gave itself. It proves nothing.
    pub asker: String,
    pub subject: Subject,
    /// In a guardian change, each seat that is new. Show them all: a name proves nothing.
    pub joining: Vec<Holder>,
    /// In a guardian change, each seat that ends.
    pub leaving: Vec<Holder>,
    /// The short code to compare by voice.
    pub code: String,
    /// This guardian's answer so far.
    pub answer: Answer,
    pub approvals: Count,
    /// Approvals needed.
    pub threshold: Count,
    /// Other open requests to recover the same identity.
    pub rivals: Vec<QuestionId>,
    /// The names of the owner's devices that object.
    pub objections: Vec<String>,
    /// Each current device, and each that was removed lately. Show them all. It is empty in a recovery.
    pub devices: Vec<DeviceNote>,
    /// When one of the owner's devices last made its daily challenge, in seconds since 1970.
    pub owner_active_s: Option<u64>,
    /// This guardian's yes to a recovery has lapsed, since two waiting periods have passed in which no mailbox showed
    /// the request. Say that the owner may never have seen it. After a second yes, the wait runs regardless.
    #[uniffi(default = false)]
    pub may_be_unseen: bool,
}

/// What a guardian should know about one of the owner's devices before it says yes.
#[uniffi::remote(Record)]
pub struct DeviceNote {
    pub name: String,
    pub phone: PeerKey,
    /// It was seated after the last recovery or guardian change, which a thief can do.
    pub is_new: bool,
    /// It has lost its seat, which a thief can do too.
    pub is_removed: bool,
    /// It has not consented to the end of the wait, and may have cancelled unheard.
    pub is_silent: bool,
    /// It cancels, or objects to a compaction or deletion that waits.
    pub objects: bool,
}

/// A guardian or friend whom a guardian change seats or leaves out.
#[uniffi::remote(Record)]
pub struct Holder {
    pub name: String,
    pub phone: PeerKey,
    pub role: Role,
}

/// Whether a reader could take one name for the other, whatever their case, spacing and script.
#[uniffi::export]
pub fn same_name(one: String, other: String) -> bool {
    kinfold::same_name(&one, &other)
}

/// Whether a code that a person typed is the one shown, however it is spaced and in whatever script.
#[uniffi::export]
pub fn same_code(one: String, other: String) -> bool {
    kinfold::same_code(&one, &other)
}

/// What a question asks for.
#[derive(uniffi::Enum)]
pub enum Subject {
    /// To make the asking phone the only device.
    Recovery,
    /// To seat these holders, given by name. A newcomer whose name looks like another's is marked.
    Holders { guardians: Vec<String>, friends: Vec<String>, threshold: u8, wait_s: u64 },
    /// To drop the bodies of this many facts.
    Compaction { facts: u64 },
    /// To delete the identity and all its data, after 30 days.
    Deletion,
    /// To drop this many replaced facts now, for good. The waits that began these epochs are over,
    /// but the devices' consent is lacking.
    Release { waits: Vec<u64>, facts: u64 },
    /// To delete the identity now, for good. Its wait is over, but the devices' consent is lacking.
    End,
}

/// A guardian's answer to a question.
#[derive(uniffi::Enum)]
pub enum Answer {
    /// None yet.
    Open,
    /// A yes that is held back, and can be withdrawn, at least until this many seconds since 1970.
    Waiting { until_s: u64 },
    /// Yes, for good.
    Approved,
    /// No.
    Declined,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// On a guardian: turns a recovery request's text into a question. It approves nothing.
    pub async fn hand_request(&self, request: String) -> Result<QuestionId> {
        Ok(self.0.hand_request(&parse(&request)?).await?)
    }

    /// The open questions of all journals.
    pub async fn questions(&self) -> Result<Vec<Question>> {
        Ok(self.0.questions().await?.into_iter().map(Question::from).collect())
    }

    /// On a guardian: says yes. Call it only once the person has compared the code.
    pub async fn approve(&self, journal: JournalId, question: QuestionId) -> Result<()> {
        Ok(self.0.answer(journal, question, true).await?)
    }

    /// On a guardian: says no, or withdraws a yes that is still waiting.
    pub async fn decline(&self, journal: JournalId, question: QuestionId) -> Result<()> {
        Ok(self.0.answer(journal, question, false).await?)
    }

    /// On the owner's device: tells the guardians that a recovery is not the owner's.
    pub async fn object_to(&self, question: QuestionId) -> Result<()> {
        Ok(self.0.object(question).await?)
    }
}

impl From<kinfold::Question> for Question {
    fn from(question: kinfold::Question) -> Self {
        Self {
            id: question.id,
            journal: question.journal,
            owner: question.owner,
            asker: question.asker,
            subject: question.subject.into(),
            joining: question.joining,
            leaving: question.leaving,
            code: question.code,
            answer: question.answer.into(),
            approvals: question.approvals,
            threshold: question.threshold,
            rivals: question.rivals,
            objections: question.objections,
            devices: question.devices,
            owner_active_s: question.owner_active_s,
            may_be_unseen: question.may_be_unseen,
        }
    }
}

impl From<kinfold::Subject> for Subject {
    fn from(subject: kinfold::Subject) -> Self {
        match subject {
            kinfold::Subject::Recovery => Self::Recovery,
            kinfold::Subject::Holders { guardians, friends, threshold, wait_s } => {
                Self::Holders { guardians, friends, threshold, wait_s }
            }
            kinfold::Subject::Deletion => Self::Deletion,
            kinfold::Subject::Release { waits, facts } => Self::Release { waits, facts },
            kinfold::Subject::End => Self::End,
            kinfold::Subject::Compaction(facts) => Self::Compaction { facts },
        }
    }
}

impl From<kinfold::Answer> for Answer {
    fn from(answer: kinfold::Answer) -> Self {
        match answer {
            kinfold::Answer::Open => Self::Open,
            kinfold::Answer::Waiting(until_s) => Self::Waiting { until_s },
            kinfold::Answer::Approved => Self::Approved,
            kinfold::Answer::Declined => Self::Declined,
        }
    }
}
