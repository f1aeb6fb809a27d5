//! How a device gets space back (R17).

mod compact;
mod consent;
mod release;
pub(in crate::node) mod survey;
