//! The copies that a repair of 0.7.0 made of parked writes, which no device makes today (R5).

use super::*;
use crate::ids::encode;
use crate::{Lane, LogId, Scope};

#[test]
fn copies_of_one_save_show_once_and_what_replaces_the_original_replaces_them() -> Result<()> {
    let mut stage = Stage::new();
    stage.found()?;
    let (id, key) = (stage.story.journal, "note".into());
    // As 0.7.0 wrote it, with an empty list.
    let plain = encode(&("", "note", 1u8, &b"text"[..], 0u8, 0u8));
    let original = stage.node(OWNER).with(id, |node, journal| {
        let parents = journal.heads(&mut node.env.rows, &journal.root.settled)?;
        node.owner().write_fact(journal, Lane::Main, false, &plain, parents, 0)
    })?;
    stage.rounds(2)?;
    let mut copies = Vec::new();
    for _ in 0..2 {
        // A context, a name, a whole value, a clock, what it dismisses, and its original.
        let dismissed: &[(LogId, u64)] = &[(original.log, original.seq)];
        let plain = encode(&("", "note", 1u8, &b"text"[..], 0u8, dismissed, original));
        copies.push(stage.node(OWNER).with(id, |node, journal| {
            node.env.vault.device_mut(id)?.take_unused_stream();
            node.owner().write_fact(journal, Lane::Main, false, &plain, Vec::new(), 0)
        })?);
    }
    let shown = |stage: &mut Stage| -> Result<Vec<_>> {
        Ok(stage.node(OWNER).get(&key, Scope::Latest)?.iter().map(|it| it.save).collect())
    };
    assert_eq!(shown(&mut stage)?, copies[1..]);
    // The tablet has seen only the original.
    stage.node(TABLET).delete(&key)?;
    stage.rounds(2)?;
    assert_eq!(shown(&mut stage)?, []);
    Ok(())
}
