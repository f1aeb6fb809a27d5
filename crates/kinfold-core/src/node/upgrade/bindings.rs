//! Reading the vault of an earlier release, and its store's copy of the last change.

use super::{contents_2, contents_3, contents_4};
use crate::node::env::binding::eras::Reached;
use crate::node::env::binding::{Binding, Bound, OpenVault, Parts, Unbound, VAULT_VERSION};
use crate::node::env::record::{Consenting, Own, Record};
use crate::rows::{RowKey, Rows, Table};
use crate::{JournalId, Result};

/// Earlier releases did not note what a change signed. It is taken to be this many statements.
const OLD_CHANGE_STATEMENTS: u64 = 8;

impl OpenVault {
    /// Whether the store's last change is from before 0.7.0, and so may not show whose it is.
    pub fn has_old_binding(&self) -> bool {
        self.binding_version < 4
    }

    /// Whether 0.9.0 has written the vault last.
    pub fn is_from_0_9(&self) -> bool {
        self.loaded_version == 6
    }

    /// Whether the store's last change is from an earlier release.
    pub fn is_upgrading(&self) -> bool {
        self.binding_version < VAULT_VERSION
    }
}

impl Unbound {
    /// Reads what follows the version, in a vault of an earlier release.
    pub fn read_earlier(version: u32, bytes: &[u8]) -> Option<(Self, Bound)> {
        match version {
            1 | 2 => contents_2::read(version, bytes),
            3 => contents_3::read(bytes),
            _ => contents_4::read(bytes),
        }
    }
}

impl Consenting {
    /// Up to 0.7.0, guardians approved the end of a wait without any consent, so a cancel may be late.
    pub(super) fn presumed() -> Self {
        Self { signed_up_to: Self::ANY_WAIT, ..Self::default() }
    }
}

impl Binding {
    /// The last change of 0.5.0. It counts until this release has made one.
    pub fn read_2(rows: &mut Rows) -> Result<Option<Self>> {
        Ok(rows.get::<contents_2::Binding>(&RowKey::new(0, Table::Binding))?.map(Self::from))
    }
}

impl Parts {
    pub fn read_earlier(version: u32, bytes: &[u8]) -> Option<Self> {
        match version {
            4 => contents_4::read_parts(bytes),
            _ => contents_3::read_parts(bytes),
        }
    }

    pub(super) fn of_earlier_release(
        records: Vec<(JournalId, impl Into<Record>)>,
        own: impl Into<Own>,
    ) -> Self {
        let records: Vec<(_, Record)> =
            records.into_iter().map(|(id, record)| (id, record.into())).collect();
        // A closing before the last one is of an epoch that has a commit, which must not be lost.
        let before = |it: &Record| {
            let closed = it.guardian.closing.as_ref().map_or(0, |closing| closing.version);
            it.version.saturating_sub(OLD_CHANGE_STATEMENTS).max(closed.saturating_sub(1))
        };
        let versions = records.iter().map(|(_, record)| before(record)).collect();
        Self::whole(records, own.into(), versions, Reached::default())
    }
}
