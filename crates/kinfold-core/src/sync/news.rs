//! A journal's news, encoded once for all the peers that listen.

#[cfg(test)]
mod model;

use super::{Access, Removals};
use crate::journal::{Journal, News};
use crate::limits::PUSH_BYTES_MAX;
use crate::rows::Rows;
use crate::statement::{Kind, Slot};
use crate::wire::Message;
use crate::{Lane, Result, Role};

#[derive(Default)]
pub(crate) struct Push {
    /// The messages for members, and for those who may read only the commits.
    all: Vec<u8>,
    public: Vec<u8>,
    /// The guardians' words, which only a relay's twins take.
    pub words: Vec<u8>,
    /// Some of the news is too large to push, or may not go unasked, so peers must ask for it.
    pub overflows: bool,
    /// If the news is one receipt: its slot, so that a later one can take its place.
    pub receipt: Option<Slot>,
    has_facts: bool,
    has_statements: bool,
    settles: bool,
    has_more: bool,
}

impl Push {
    pub fn new(journal: &Journal, rows: &mut Rows, news: Vec<News>) -> Result<Self> {
        let mut push = Self::default();
        for news in news {
            let (is_public, message) = match news {
                News::Settled => {
                    push.settles = true;
                    continue;
                }
                News::Halted | News::Voided => continue,
                News::Word(word) => {
                    Message::Word(word).write(&mut push.words);
                    continue;
                }
                News::Facts(run, _) => {
                    push.has_facts = true;
                    if run.log.lane == Lane::Bulk
                        || !run.is_whole()
                        || run.weight_bytes() > PUSH_BYTES_MAX as u64
                        || !Removals::of(journal, rows)?.allow_unasked_facts()
                    {
                        push.overflows = true;
                        continue;
                    }
                    (false, Message::Run(run))
                }
                News::Epoch { number, .. } => {
                    push.has_more = true;
                    (true, Message::Commit(number, Box::new(journal.beginning(rows, number)?)))
                }
                News::Statement(statement) => {
                    let slot = statement.slot();
                    push.has_statements = true;
                    push.has_more |= slot.kind != Kind::Receipt;
                    push.receipt =
                        (push.all.is_empty() && slot.kind == Kind::Receipt).then_some(slot);
                    (slot.kind.is_public(), Message::Statement(statement))
                }
            };
            push.add(&message, is_public);
        }
        push.receipt.take_if(|_| push.has_facts || push.has_more);
        Ok(push)
    }

    /// News that peers must ask for.
    pub fn too_large() -> Self {
        Self { overflows: true, ..Self::default() }
    }

    /// The messages for a peer with this access.
    pub fn bytes(&self, access: Access) -> &[u8] {
        match access {
            Access::None => &[],
            Access::Commits => &self.public,
            Access::Full => &self.all,
        }
    }

    /// Whether a lone relay may pass it on before its own sync. A run is on its author's disk, and says
    /// nothing of what the mailbox holds or of what is acknowledged.
    pub fn may_precede_sync(&self) -> bool {
        !(self.has_statements || self.has_more || self.settles || self.overflows)
    }

    /// Whether no save is acknowledged sooner if a member in `role` hears this at once.
    pub fn can_wait(&self, role: Role) -> bool {
        !self.has_more
            && match role {
                Role::Device => !self.has_facts && !self.settles,
                Role::Guardian => !self.has_facts,
                Role::Friend => true,
            }
    }

    fn add(&mut self, message: &Message, is_public: bool) {
        let start = self.all.len();
        if start < PUSH_BYTES_MAX {
            message.write(&mut self.all);
        }
        if start >= PUSH_BYTES_MAX || self.all.len() > 2 * PUSH_BYTES_MAX {
            self.all.truncate(start);
            self.overflows = true;
        } else if is_public {
            self.public.extend_from_slice(&self.all[start..]);
        }
    }
}
