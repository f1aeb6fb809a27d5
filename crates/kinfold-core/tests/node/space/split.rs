//! Guardians that are full with different saves still agree on a delete (R3, R16).

use crate::world::*;

const QUOTA_BYTES: u64 = 100_000;

#[test]
fn a_delete_is_acknowledged_although_each_side_has_filled_up_with_another_save() {
    let mut world = World::with_limits(0, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.put(OWNER, "album", &bytes(1, 55_000));
    world.run();
    world.only(&[]);
    let delete = world.call(OWNER, |node| node.delete(&"album".into())).unwrap();
    for (device, guardians) in [(OWNER, [2, 3]), (SECOND, [4, 5])] {
        world.only(&[&[device][..], &guardians].concat());
        world.put(device, "photo", &bytes(device as u8 + 2, 40_000));
        world.run();
    }
    world.only(&[OWNER, SECOND, 2, 3, 4, 5]);
    world.run_for(600_000);
    assert!(world.acked(OWNER, delete));
    assert!(world.settled(SECOND, "album").is_empty());
}
