//! Copying objects from an old relay's bucket to the service's. They keep their names, so places in them hold.

use std::collections::BTreeMap;

use super::haul::{await_delivery, read_whole};
use super::{Bucket, Miss, ObjectName};
use crate::JournalId;
use crate::backup::Page;
use crate::journal::Away;

/// Says whether `to` has each body of which `page` gives the place, as its hash says. If not, it copies that object.
pub fn copy_objects(page: &Page, from: Option<&dyn Bucket>, to: &dyn Bucket) -> Result<bool, Miss> {
    let (id, mut objects, mut has_all) = (page.id, BTreeMap::<_, Vec<_>>::new(), true);
    page.bodies_away().into_iter().for_each(|it| objects.entry(it.object).or_default().push(it));
    let there = to.list(id)?;
    for (name, bodies) in objects {
        let is_there = there.contains(&name);
        if is_there && has_bodies(to, (id, name), &bodies)? {
            continue;
        }
        let bytes = from.map(|from| read_whole(from, id, name)).transpose()?.unwrap_or_default();
        let is_sound = bodies.iter().all(|it| it.find_in(&bytes, 0).is_some());
        has_all &= is_sound;
        // The rest of a damaged one is of use, if the import goes on without its other copy.
        if is_sound || !(is_there || bytes.is_empty()) {
            is_there.then(|| to.delete(id, &[name])).transpose()?;
            await_delivery(|deliver| to.put(id, name, bytes, deliver))?;
        }
    }
    Ok(has_all)
}

fn has_bodies(
    bucket: &dyn Bucket,
    (id, name): (JournalId, ObjectName),
    bodies: &[Away],
) -> Result<bool, Miss> {
    let ranges = bodies.iter().map(Away::range);
    let all = ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
    match await_delivery(|deliver| bucket.read(id, name, all.clone(), deliver)) {
        Err(Miss::Lost) => Ok(false),
        read => read.map(|bytes| bodies.iter().all(|it| it.find_in(&bytes, all.start).is_some())),
    }
}
