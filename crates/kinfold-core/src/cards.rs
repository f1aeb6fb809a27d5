//! Names and addresses as a journal holds them: encrypted under a key that relays never get.

use serde::{Deserialize, Serialize};

use crate::crypto::DataKey;

/// Opens the names and addresses of one journal. Invitations and recovery links carry it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CardKey(DataKey);
