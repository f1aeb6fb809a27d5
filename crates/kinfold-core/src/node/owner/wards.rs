//! Remembering, in the owner's own journal, whose journals this phone holds.
//!
//! A person who loses their phone loses their seats too. After their recovery these notes say
//! whom to ask for new ones.

use super::body::Value;
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::node::Node;
use crate::{Error, Invitation, JournalId, Key, Lane, Result, Role, Scope};

const CONTEXT: &str = "kinfold:wards";

impl Node {
    /// The journals that one of this person's devices held and this phone does not. Accept each
    /// invitation again, and hand the acceptance to its owner, who seats this phone.
    pub fn wards(&mut self) -> Result<Vec<Invitation>> {
        self.reading(|node, journal| {
            let mut wards = Vec::new();
            for entry in node.entries(journal, CONTEXT, "", None, usize::MAX, Scope::Latest)? {
                // Another of this person's devices still has the seat that it noted.
                let mut devices = journal.epoch.devices.iter();
                if devices.any(|device| entry.key.name.ends_with(&device.seat.phone().to_string()))
                {
                    continue;
                }
                let note = node.value(journal, &entry.versions[0])?;
                let invitation: Option<Invitation> =
                    decode(&note).or_else(|| crate::token::from_version_1(&note));
                let known = |id| {
                    node.keeper.record(id).is_ok()
                        || wards.iter().any(|w: &Invitation| w.journal == id)
                };
                let invitation = invitation.filter(|invitation| !known(invitation.journal));
                wards.extend(invitation);
            }
            Ok(wards)
        })
    }

    /// Writes a note for each seat that this phone has newly taken, and deletes those that it left.
    pub(super) fn note_wards(&mut self, journal: &mut Journal) -> Result<()> {
        let held = self.keeper.records().iter().filter(|(_, record)| record.role != Role::Device);
        let changed =
            held.filter(|(_, r)| r.noted != (!r.retired && (r.noted || r.unseated.is_none())));
        for id in changed.map(|(id, _)| *id).collect::<Vec<JournalId>>() {
            let record = self.keeper.record(id)?;
            let (noted, invitation) = (!record.noted, encode(&record.invitation(id, record.role)));
            let key = Key::new(CONTEXT, format!("{id}/{}", self.card()?.contact.key));
            let value = if noted { Value::Whole(&invitation) } else { Value::Deleted };
            match self.write_mutation(journal, &key, Lane::Main, value) {
                Ok(_) => self.keeper.record_mut(id)?.noted = noted,
                Err(error @ Error::Disk(_)) => return Err(error),
                // It is tried again on the next wake.
                Err(_) => break,
            }
        }
        self.seal(journal)
    }
}
