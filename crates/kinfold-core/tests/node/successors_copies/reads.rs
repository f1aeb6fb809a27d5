//! How much a successor reads while it keeps its former identity.

use super::*;
use crate::counting::bytes_read;

/// What the first `status` after an opening reads, with a `get` of a missing key and a `delete`, in a
/// successor with so many acknowledged copies.
fn bytes_read_by_status(keys: usize, keeps_former: bool) -> usize {
    let mut world = World::new(0);
    world.only(&[]);
    let put = |node: &mut Node, key: usize| node.put(&Key::new("", key.to_string()), b"").map(drop);
    world.call(OWNER, |node| (0..keys).try_for_each(|key| put(node, key))).unwrap();
    succeed(&mut world);
    world.found(OWNER, &[], &NEXT, 0);
    wake(&mut world, &[OWNER]);
    if !keeps_former {
        world.call(OWNER, |node| node.abandon_former(false)).unwrap();
    }
    bytes_read(&world, OWNER, |node| {
        assert_eq!(node.status(world.journal).unwrap().pending_facts, 0);
        assert_eq!(node.get(&"missing".into(), Scope::Latest).unwrap(), []);
        node.delete(&"2".into()).unwrap();
    })
}

fn assert_status_reads_no_more_with_more_keys(keeps_former: bool) {
    let [few, many] = [500, 5_000].map(|keys| bytes_read_by_status(keys, keeps_former));
    assert!(many <= 3 * few, "status reads every key: {few} bytes, and then {many}");
}

#[test]
fn a_successors_status_reads_few_keys_once_the_former_identity_is_abandoned() {
    assert_status_reads_no_more_with_more_keys(false);
}

#[test]
fn a_successors_status_reads_few_keys_while_it_keeps_the_former_identity() {
    assert_status_reads_no_more_with_more_keys(true);
}
