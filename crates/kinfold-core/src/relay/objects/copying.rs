//! Copying objects from an old relay's bucket to the service's. They keep their names, so places in them hold.

use super::haul::{await_delivery, read_whole};
use super::{Bucket, Miss, ObjectName};
use crate::JournalId;

/// Copies those of these objects that `to` lacks, one at a time. Says whether it has them all now.
pub fn copy_objects(
    (id, mut names): (JournalId, Vec<ObjectName>),
    from: Option<&dyn Bucket>,
    to: &dyn Bucket,
) -> Result<bool, Miss> {
    let (there, mut has_all) = (to.list(id)?, true);
    names.retain(|name| !there.contains(name));
    for name in names {
        match from.map(|from| read_whole(from, id, name)).transpose()?.unwrap_or_default() {
            bytes if bytes.is_empty() => has_all = false,
            bytes => await_delivery(|deliver| to.put(id, name, bytes, deliver))?,
        }
    }
    Ok(has_all)
}
