//! Checking what a service's relay says against what the store has committed. It sees only frames.
//!
//! | A relay | Is wrong unless |
//! | --- | --- |
//! | Confirms a frame, with no word against its goods | The store has held them, or they are not genuine |
//! | Ends an answer with a digest | The mailbox has had that digest since the question came |
//! | Says `Changed` | The mailbox has had that digest |

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Service;
use super::rows::Content;
use crate::ids::decode;
use crate::journal::{Journal, Segment};
use crate::limits::Limits;
use crate::rows::{RowKey, Rows, Table};
use crate::sync::{Access, Intake, Quota};
use crate::wire::{Done, Header, Message, short_name};
use crate::{JournalId, LinkId, PeerKey};

/// The links of one relay.
#[derive(Default)]
pub(in crate::cluster) struct Audit(BTreeMap<LinkId, Link>);

#[derive(Default)]
struct Link {
    named: BTreeMap<[u8; 4], JournalId>,
    arrived_bytes: u64,
    /// The journals of which `NeedsUpgrade` has ended all talk. `None` stands for all.
    ended: BTreeSet<Option<JournalId>>,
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
        for (id, message) in link.read(frame).map(|it| it.1).unwrap_or_default() {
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
        let (header, messages) = link.read(frame).ok_or("a relay sent a malformed frame")?;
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
        let ended = &link.ended;
        link.uploads.retain(|(_, id, _)| !ended.contains(&None) && !ended.contains(&Some(*id)));
        match link.uploads.iter().find(|(end, ..)| *end <= u64::from(header.received_bytes)) {
            Some((.., lost)) => Err(format!(
                "it confirmed an upload that the store lacks: {:.200}",
                format!("{:?}", Message::read(lost))
            )),
            None => Ok(()),
        }
    }
}

impl Link {
    fn read(&mut self, frame: &[u8]) -> Option<(Header, Vec<(JournalId, Message)>)> {
        let ((header, messages), mut id, mut read) = (Header::split(frame)?, None, Vec::new());
        for message in messages {
            match message {
                Message::For(new) => {
                    self.named.entry(short_name(new)).or_insert(new);
                    id = Some(new);
                }
                Message::ForKnown(name) => id = self.named.get(&name).copied(),
                Message::NeedsUpgrade(_) => drop(self.ended.insert(id)),
                message => read.extend(id.map(|id| (id, message))),
            }
        }
        Some((header, read))
    }
}

impl Service {
    /// Whether these are goods that the mailbox lacks, if need be together with what comes before them.
    fn lacks(&self, id: JournalId, goods: &[u8]) -> bool {
        let offer = |state: &Content| {
            let (mut journal, mut rows) = state.journal(id)?;
            let (limits, message) = (Limits::relay(), Message::read(goods)?.0);
            if message.as_ref().is_some_and(|goods| is_set_aside(&journal, &mut rows, goods)) {
                return None;
            }
            let intake = Intake {
                journal: &mut journal,
                rows: &mut rows,
                quota: Quota::of_relay(&limits, 0),
                peer: PeerKey::default(),
                access: Access::Full,
                parked: &mut Vec::new(),
                allocate: &mut || 1,
                phone: None,
            };
            intake.take(message).ok()
        };
        let states = self.state().history.as_ref().map(|it| it.latest(id)).unwrap_or_default();
        states
            .iter()
            .rev()
            .all(|it| offer(it).is_some_and(|taken| taken.has_stored || taken.has_missed))
    }
}

/// Whether `goods` are among the rows that wait for a refill. One frame can bring them and start that refill.
fn is_set_aside(journal: &Journal, rows: &mut Rows, goods: &Message) -> bool {
    let mut has_row = |table, is_it: &dyn Fn(&[u8]) -> bool| {
        journal.tails().any(|tail| {
            let (from, mut is_found) = (RowKey::new(tail, table), false);
            let visited = rows.visit(&from, &from.clone().end(), &mut |_, row| {
                is_found = is_it(row);
                !is_found
            });
            visited.is_ok() && is_found
        })
    };
    match goods {
        Message::Run(run) => has_row(Table::Segment, &|row| {
            decode(row).is_some_and(|it: Segment| it.run.signature == run.signature)
        }),
        // The open agreement does not wait, so the mailbox itself must have that.
        Message::Statement(statement) if journal.is_shelved(statement.slot().section) => {
            has_row(Table::Statement, &|row| decode(row).as_ref() == Some(statement))
        }
        _ => false,
    }
}
