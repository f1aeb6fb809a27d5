//! Mending one journal whose data folder is damaged, or older than the vault (R13, R14).

mod behind;
pub(super) mod parked;
pub(super) mod repair;
pub(in crate::node) mod unsaid;

use super::{Home, Net, OwnerState};

/// What a repair may touch. It only reads what the network has shown, and signs only through a role.
pub(super) struct Mending<'a> {
    pub home: &'a mut Home,
    pub state: &'a mut OwnerState,
    pub net: &'a Net,
}
