//! Checking what a service's relay says against what the store has committed. It sees only frames.
//!
//! | A relay | Is wrong unless |
//! | --- | --- |
//! | Confirms a frame, with no word against its goods | The store has held them, or they are not genuine |
//! | Ends an answer with a digest | The mailbox has had that digest since the question came |
//! | Says `Changed` | The mailbox has had that digest |

use std::collections::{BTreeMap, VecDeque};

use super::Service;
use super::rows::Content;
use crate::cluster::talk::{self, Talk};
use crate::wire::{Done, Message};
use crate::{JournalId, LinkId};

/// The links of one relay.
#[derive(Default)]
pub(in crate::testing::cluster) struct Audit(BTreeMap<LinkId, Link>);

#[derive(Default)]
struct Link {
    talk: Talk,
    arrived_bytes: u64,
    /// The goods that the store has yet to hold, each with the end of its frame.
    uploads: Vec<(u64, JournalId, Vec<u8>)>,
    /// For each open question, the store's last number when it came.
    questions: BTreeMap<JournalId, VecDeque<u64>>,
}

impl Audit {
    pub fn note_arrival(&mut self, service: &Service, link: LinkId, frame: &[u8]) {
        if service.state().history.is_none() {
            return;
        }
        let (link, number) = (self.0.entry(link).or_default(), service.state().numbered);
        link.arrived_bytes += frame.len() as u64;
        for (id, message) in link.talk.read(frame).map(|it| it.1).unwrap_or_default() {
            if matches!(message, Message::Ask(_)) {
                link.questions.entry(id).or_default().push_back(number);
            } else if message.is_goods() {
                let mut goods = Vec::new();
                message.write(&mut goods);
                link.uploads.extend(service.lacks(id, &goods).then_some((
                    link.arrived_bytes,
                    id,
                    goods,
                )));
            }
        }
    }

    pub fn note_end(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    /// Call it after each flush, before its frames are checked.
    pub fn note_commits(&mut self, service: &Service) {
        for link in self.0.values_mut() {
            link.uploads.retain(|(_, id, goods)| service.lacks(*id, goods));
        }
    }

    pub fn check(&mut self, service: &Service, link: LinkId, frame: &[u8]) -> Result<(), String> {
        let Some(link) = self.0.get_mut(&link) else { return Ok(()) };
        let (header, messages) = link.talk.read(frame).ok_or("a relay sent a malformed frame")?;
        for (id, message) in messages {
            use Message::{Busy, Changed, Denied, Full, Holds, Missed, Unadmitted};
            if matches!(message, Busy { .. } | Missed | Full { .. }) {
                link.uploads.retain(|(_, of, _)| *of != id);
            }
            let questions = link.questions.entry(id).or_default();
            let (digest, since) = match message {
                Holds(holds) | Message::Done(Done { holds, .. }) => (holds, questions.pop_front()),
                Changed(holds) => (holds, None),
                Busy { .. } | Denied { .. } | Unadmitted { .. } => {
                    questions.clear();
                    continue;
                }
                _ => continue,
            };
            if service.state().history.iter().any(|it| !it.has_had(id, digest, since.unwrap_or(0)))
            {
                return Err(format!(
                    "it answered from a head that was old or uncommitted: {message:?}"
                ));
            }
        }
        link.uploads.retain(|(_, id, _)| !link.talk.has_ended(*id));
        match link.uploads.iter().find(|(end, ..)| *end <= u64::from(header.received_bytes)) {
            Some((.., lost)) => Err(format!(
                "it confirmed an upload that the store lacks: {:.200}",
                format!("{:?}", Message::read(lost))
            )),
            None => Ok(()),
        }
    }
}

impl Service {
    /// Whether these are goods that the mailbox lacks, if need be together with what comes before them.
    fn lacks(&self, id: JournalId, goods: &[u8]) -> bool {
        let offer = |state: &Content| talk::offer(state.journal(id)?, goods);
        let states = self.state().history.as_ref().map(|it| it.latest(id)).unwrap_or_default();
        states
            .iter()
            .rev()
            .all(|it| offer(it).is_some_and(|taken| taken.has_stored || taken.has_missed))
    }
}
