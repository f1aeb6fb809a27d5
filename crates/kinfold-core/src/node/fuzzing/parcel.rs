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
use crate::node::env::binding::Packed;
use crate::node::parcel::{Place, VERSION};
use crate::{MoveKey, MoveRequest, Node, Result, Situation, Taken, VaultContents};

const PAGES: u8 = 0;
const PLAINTEXTS: u8 = 1;

/// Changed pages never bring other rows than the old phone's, nor keep the true ones from being
/// taken afterwards. No plaintext causes a panic.
pub const PARCEL: Target = Target {
    seeds: || for_each_scene(15, |scene| seeds(scene).unwrap_or_default()),
    run: |input| match pick_scene(input) {
        Some((scene, [PAGES, pages @ ..])) => {
            if let Ok((whole, key)) = parcel(scene) {
                take_changed(scene, split(pages), &whole, &key)
                    .expect("a page made the phone fail");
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
    let inputs = [(PAGES, parcel(scene)?.0), (PLAINTEXTS, plain)];
    Ok(inputs.map(|(kind, parts)| [vec![kind], parts.join(FRAME_END)].concat()).into())
}

fn take_changed<'a>(
    scene: &Scene,
    pages: impl Iterator<Item = &'a [u8]>,
    whole: &[Vec<u8>],
    key: &MoveKey,
) -> Result<()> {
    let [disk, sound] = [asking(scene)?.0, asking(scene)?.0];
    assert!(take(scene, &sound, whole.iter())?, "the true parcel is refused");
    assert!(take(scene, &disk, pages)? || take(scene, &disk, whole.iter())?, "the move is stuck");
    assert!(disk.snapshot().rows().eq(sound.snapshot().rows()), "other rows have arrived");
    scene.open(&disk, false)?.move_unlock(key)?;
    assert_eq!(scene.open(&disk, false)?.situation()?, Situation::InUse);
    Ok(())
}

fn take_forged<'a>(scene: &Scene, mut plain: impl Iterator<Item = &'a [u8]>) -> Result<MemoryDisk> {
    let ((disk, request), rng) = (asking(scene)?, &mut Rng::new([0; 32]));
    let (key, place) = (MoveKey(DataKey::generate(rng)), |index| Place { reading: 0, index });
    let vault = plain.next().unwrap_or_default();
    let (version, contents) = postcard::take_from_bytes(vault).unwrap_or_default();
    let packed = Packed::new(version, contents, &key, rng);
    let mut pages = vec![place(0).page(VERSION, &encode(&packed.seal(request, rng)?))];
    let page = |(batch, index)| place(index).encrypted_page(VERSION, &packed.key, batch);
    pages.extend(plain.zip(1..).map(page));
    take(scene, &disk, pages.iter())?;
    allow_refusal(scene.open(&disk, false)?.move_unlock(&key)).map(|_| disk)
}

/// A new phone that has made its request. It is the same each time.
fn asking(scene: &Scene) -> Result<(MemoryDisk, MoveRequest)> {
    let disk = MemoryDisk::default();
    let mut node = scene.open(&disk, false)?;
    let request = node.request_move()?;
    node.close().map(|()| (disk, request))
}

/// The pages with which the scene's phone moves to that one, and the key that unlocks them.
fn parcel(scene: &Scene) -> Result<(Vec<Vec<u8>>, MoveKey)> {
    let (old, (new, request)) = (scene.disk.to_disk(), asking(scene)?);
    scene.open(&old, false)?.move_out(&request)?;
    let mut node = scene.open(&old, false)?;
    let pages = (0..).map_while(|index| node.parcel_page(index).transpose());
    let pages = pages.collect::<Result<Vec<_>>>()?;
    take(scene, &new, pages.iter())?;
    node.move_finish(&scene.open(&new, false)?.move_receipt()?)?;
    Ok((pages, scene.open(&old, false)?.move_key()?))
}

/// The request and the receipt of that move.
pub(super) fn tokens(scene: &Scene) -> Result<[String; 2]> {
    let (disk, request) = asking(scene)?;
    take(scene, &disk, parcel(scene)?.0.iter())?;
    Ok([request.to_string(), scene.open(&disk, false)?.move_receipt()?.to_string()])
}

/// Gives each page, also after one is refused. Says whether the parcel is whole.
fn take(scene: &Scene, disk: &MemoryDisk, pages: impl Iterator<Item: AsRef<[u8]>>) -> Result<bool> {
    let give = |node: &mut Node, page: &[u8]| allow_refusal(node.move_in(page));
    let mut node = scene.open(disk, false)?;
    for page in pages {
        let mut taken = give(&mut node, page.as_ref())?;
        if taken == Some(Taken::Again) {
            node = scene.open(disk, false)?;
            taken = give(&mut node, page.as_ref())?;
        }
        if taken == Some(Taken::Whole) {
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
