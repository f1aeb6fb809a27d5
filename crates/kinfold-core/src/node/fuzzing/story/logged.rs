//! An entry of the vault's log also brings back what lies outside the records (R13).

use super::*;
use crate::crypto::Rng;
use crate::node::env::binding::OpenVault;

#[test]
fn a_vault_that_is_loaded_has_the_closings_and_the_clock_of_its_last_entry() -> Result<()> {
    let mut stage = Stage::new();
    stage.found()?;
    stage.node(OWNER).propose(Operation::Rotate)?;
    let id = stage.story.journal;
    let known = |it: &OpenVault| (it.landmarks(id).map(|it| it.closings), it.clock().steady_s());
    for guardian in GUARDIANS.repeat(3) {
        stage.wake(&[OWNER, guardian])?;
        stage.node(guardian).env.vault.own_mut();
        stage.node(guardian).commit()?;
        let vault = stage.cluster.peers[guardian].disk.vault();
        let (loaded, _) = OpenVault::load(vault, &mut Rng::new([0; 32]))?;
        assert_eq!(known(&loaded), known(&stage.node(guardian).env.vault));
    }
    assert_ne!(known(&stage.node(GUARDIANS[2]).env.vault).0, Some(Default::default()));
    Ok(())
}
