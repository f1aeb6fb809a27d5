//! Reading the vault of an earlier release, and its store's copy of the last change.
//!
//! Each format converts to the next, so a new field changes only the last conversion.

use super::{contents_2, contents_3, contents_4};
use crate::Result;
use crate::ids::decode;
use crate::node::env::binding::{Binding, Bound, OpenVault, Parts, Unbound, VAULT_VERSION};
use crate::node::env::record::Consenting;
use crate::rows::{RowKey, Rows, Table};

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
        Some(contents_4::convert(match version {
            1 | 2 => contents_2::read(version, bytes)?.into(),
            3 => decode::<contents_3::Contents>(bytes)?.into(),
            _ => decode(bytes)?,
        }))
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
        let old = rows.get(&RowKey::new(0, Table::Binding))?;
        Ok(old.map(|contents_2::Binding { before, after, parts }| {
            let parts = contents_4::Parts::from(contents_3::Parts::from(parts));
            Self { before, after, parts: Some(parts.into()) }
        }))
    }
}

impl Parts {
    pub fn read_earlier(version: u32, bytes: &[u8]) -> Option<Self> {
        let parts: contents_4::Parts = match version {
            4 => decode(bytes)?,
            _ => decode::<contents_3::Parts>(bytes)?.into(),
        };
        Some(parts.into())
    }
}
