//! Large values whose chunks alternate in one log, as two uploads of 0.5.0 could leave them (R14).

use super::*;
use crate::ids::encode;
use crate::proposal::Span;
use crate::rows::Table;
use crate::{Lane, Scope};

#[test]
fn parked_values_whose_chunks_alternate_are_all_orphans() -> Result<()> {
    let mut stage = Stage::new();
    let id = stage.node(OWNER).create_identity()?;
    let write = |stage: &mut Stage, chunk, plain: &[u8]| {
        let node = stage.node(OWNER);
        let head = node.with(id, |node, journal| {
            node.owner().write_fact(journal, Lane::Bulk, chunk, plain, Vec::new(), 0)
        })?;
        node.seal_own().map(|()| head.seq)
    };
    write(&mut stage, true, b"hit")?;
    let mut spans = [Vec::new(), Vec::new()];
    for value in [0, 1, 0, 1] {
        let seq = write(&mut stage, true, &vec![value as u8; CHUNK_BYTES])?;
        Span::extend(&mut spans[value], seq);
    }
    for (name, spans) in ["0", "1"].into_iter().zip(spans) {
        // A context, a name, a value in chunks and a clock.
        write(&mut stage, false, &encode(&("", name, 2u8, 2 * CHUNK_BYTES as u64, spans, 0u8)))?;
    }
    stage.node(OWNER).commit()?;
    let (disk, now) = (stage.cluster.peers[OWNER].disk.clone(), stage.cluster.time(OWNER));
    let row = disk.snapshot().rows().position(|(key, _)| key[5] == Table::Segment as u8);
    disk.rot(row.expect("it has saved") as u64);

    let config = config(OWNER, Limits::phone());
    let mut node = Node::open_phone(disk.store(), disk.vault(), config, [9; 32], now, true)?;
    for (value, name) in [(0, "0"), (1, "1")] {
        let versions = node.get(&name.into(), Scope::Latest)?;
        assert_eq!(versions.len(), 1, "value {name}");
        assert_eq!(versions[0].state, crate::SaveState::Orphaned);
        assert!(node.read(&versions[0])? == vec![value; 2 * CHUNK_BYTES]);
    }
    Ok(())
}
