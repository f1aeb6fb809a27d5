//! The number of the last ban that this relay's own list has had. It is no part of the slip.
//!
//! By this a relay tells a line that was removed while it was down from one that its list never had.

use crate::Result;
use crate::rows::{RowKey, Rows};

pub(in crate::relay) fn get(rows: &mut Rows) -> Result<Option<u64>> {
    rows.get(&row())
}

pub(in crate::relay) fn set(rows: &mut Rows, number: u64) -> Result<()> {
    if get(rows)? == Some(number) { Ok(()) } else { rows.put(&row(), &number) }
}

fn row() -> RowKey {
    super::row().next().next()
}
