//! The parcel of a move, as the new phone takes it (R19).
//!
//! After the scene's number, one byte says whether the input is the pages themselves or their
//! plaintexts. Those are then sealed afresh, as anyone who has seen the request could do.

use serde_bytes::ByteBuf;

use super::Target;
use super::story::Scene;
use super::targets::{FRAME_END, allow_refusal, for_each_scene, pick_scene, restart, split};
use crate::crypto::{DataKey, Rng};
use crate::ids::encode;
use crate::memory::MemoryDisk;
use crate::node::home::binding::moving::seal_vault;
use crate::node::mending::moving::Place;
use crate::{MoveRequest, Node, Result, Situation, Taken, VaultContents};

const PAGES: u8 = 0;
const PLAINTEXTS: u8 = 1;

/// Changed pages never bring other rows than the old phone's, nor keep the true ones from being
/// taken afterwards. No plaintext causes a panic.
pub const PARCEL: Target = Target {
    seeds: || for_each_scene(15, |scene| seeds(scene).unwrap_or_default()),
    run: |input| match pick_scene(input) {
        Some((scene, [PAGES, pages @ ..])) => {
            if let Ok(whole) = parcel(scene) {
                take_changed(scene, split(pages), &whole).expect("a page made the phone fail");
            }
        }
        Some((scene, [PLAINTEXTS, plain @ ..])) => {
            drop(take_forged(scene, split(plain)).and_then(|disk| restart(scene, &disk)))
        }
        _ => {}
    },
};

fn seeds(scene: &Scene) -> Result<Vec<Vec<u8>>> {
    let VaultContents::Current(blob) = scene.disk.to_disk().vault().load()? else {
        return Ok(Vec::new());
    };
    let rows = scene.disk.rows().map(|(key, value)| (ByteBuf::from(key), ByteBuf::from(value)));
    let plain = vec![blob, encode(&(Vec::from_iter(rows), true))];
    let inputs = [(PAGES, parcel(scene)?), (PLAINTEXTS, plain)];
    Ok(inputs.map(|(kind, parts)| [vec![kind], parts.join(FRAME_END)].concat()).into())
}

fn take_changed<'a>(
    scene: &Scene,
    pages: impl Iterator<Item = &'a [u8]>,
    whole: &[Vec<u8>],
) -> Result<()> {
    let [disk, sound] = [asking(scene)?.0, asking(scene)?.0];
    assert!(take(scene, &sound, whole.iter())?, "the true parcel is refused");
    assert!(take(scene, &disk, pages)? || take(scene, &disk, whole.iter())?, "the move is stuck");
    assert!(disk.snapshot().rows().eq(sound.snapshot().rows()), "other rows have arrived");
    assert_eq!(scene.open(&disk, false)?.situation()?, Situation::InUse);
    Ok(())
}

fn take_forged<'a>(scene: &Scene, mut plain: impl Iterator<Item = &'a [u8]>) -> Result<MemoryDisk> {
    let ((disk, request), rng) = (asking(scene)?, &mut Rng::new([0; 32]));
    let (key, place) = (DataKey::generate(rng), |index| Place { reading: 0, index });
    let vault = [&encode(&key), plain.next().unwrap_or_default()].concat();
    let mut pages = vec![place(0).page(&encode(&seal_vault(request, &vault, rng)?))];
    pages.extend(plain.zip(1..).map(|(batch, index)| place(index).encrypted_page(&key, batch)));
    take(scene, &disk, pages.iter()).map(|_| disk)
}

/// A new phone that has made its request. It is the same each time.
fn asking(scene: &Scene) -> Result<(MemoryDisk, MoveRequest)> {
    let disk = MemoryDisk::default();
    let mut node = scene.open(&disk, false)?;
    let request = node.request_move()?;
    node.close().map(|()| (disk, request))
}

/// The pages with which the scene's phone moves to that one.
fn parcel(scene: &Scene) -> Result<Vec<Vec<u8>>> {
    let disk = scene.disk.to_disk();
    scene.open(&disk, false)?.move_out(&asking(scene)?.1)?;
    let mut node = scene.open(&disk, false)?;
    (0..).map_while(|index| node.parcel_page(index).transpose()).collect()
}

/// Gives each page, also after one is refused. Says whether the move is done.
fn take(scene: &Scene, disk: &MemoryDisk, pages: impl Iterator<Item: AsRef<[u8]>>) -> Result<bool> {
    let give = |node: &mut Node, page: &[u8]| allow_refusal(node.move_in(page));
    let mut node = scene.open(disk, false)?;
    for page in pages {
        let mut taken = give(&mut node, page.as_ref())?;
        if taken == Some(Taken::Again) {
            node = scene.open(disk, false)?;
            taken = give(&mut node, page.as_ref())?;
        }
        if taken == Some(Taken::Done) {
            return Ok(true);
        }
        node.flush()?;
    }
    Ok(false)
}

/// A repair once stood still on such a row.
#[test]
fn a_key_that_is_too_short_is_refused() {
    let scene = super::story().scenes.iter().find(|scene| scene.has_vault()).unwrap();
    let VaultContents::Current(blob) = scene.disk.to_disk().vault().load().unwrap() else {
        panic!("the phone has no vault");
    };
    for (key, situation) in [(&[1; 6][..], Situation::InUse), (&[1; 4], Situation::MovingIn)] {
        let batch = encode(&(vec![(ByteBuf::from(key), ByteBuf::new())], true));
        let disk = take_forged(scene, [&blob[..], &batch].into_iter()).unwrap();
        assert_eq!(scene.open(&disk, true).unwrap().situation().unwrap(), situation);
    }
}
