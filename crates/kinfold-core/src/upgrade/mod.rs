//! Reading what an earlier release wrote, where phones and relays both need it.

pub(crate) mod hidden_rows;
mod summary_2;
pub(crate) mod tokens;
