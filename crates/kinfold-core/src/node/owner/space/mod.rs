//! How a device gets space back (R17).

mod compact;
pub(in crate::node) mod survey;
