//! Mending one journal whose data folder is damaged, or older than the vault (R13, R14).

mod behind;
pub(super) mod damaged;
pub(super) mod parked;
pub(in crate::node) mod unrecorded;

use super::{Env, Net, OwnerState};

/// What a repair may touch. It only reads what the network has shown, and signs only through a role.
pub(super) struct Repairer<'a> {
    pub env: &'a mut Env,
    pub state: &'a mut OwnerState,
    pub net: &'a Net,
}
