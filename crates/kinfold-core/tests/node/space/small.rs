//! The last of the quota is for small values (R16).

use kinfold_core::limits::{CHUNK_BYTES, KEY_BYTES_MAX};
use kinfold_core::*;

use super::QUOTA_BYTES;
use crate::world::*;

type Save = fn(&mut Node, Key, Vec<u8>) -> Result<Head>;

#[test]
fn a_note_fits_once_photos_have_filled_the_quota_and_after_all_are_deleted() {
    let put: Save = |node, key, value| node.put(&key, &value);
    let apply: Save = |node, key, value| Ok(node.apply(&[KeyEdit::Put(key, value)], &[])?[0]);
    for save in [put, apply] {
        let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
        let mut keys = Vec::new();
        // The last photo is the longest that fits, so each length is tried.
        for length in [CHUNK_BYTES + 1; 13]
            .into_iter()
            .chain((CHUNK_BYTES + 1..3 * CHUNK_BYTES).rev().step_by(256))
        {
            let key = Key::new("", format!("{:0KEY_BYTES_MAX$}", keys.len()));
            match world.call(OWNER, |node| save(node, key.clone(), vec![1; length])) {
                Ok(_) => keys.push(key),
                Err(error) => assert!(matches!(error, Error::Full { .. }), "{error}"),
            }
        }
        assert_eq!(keys.len(), 14);
        world.run();
        for has_deleted in [false, true] {
            for key in keys.iter().filter(|_| has_deleted) {
                world.call(OWNER, |node| node.delete(key)).unwrap();
            }
            let note = world.call(OWNER, |node| save(node, "note".into(), vec![2; 4000])).unwrap();
            world.run();
            assert!(world.acked(OWNER, note));
        }
    }
}
