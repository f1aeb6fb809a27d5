//! Models of the rules that span epochs: yeses and withdrawals (R9, R10), and releases (R17).
//!
//! Each takes from the model of one agreement that exactly one eligible proposal wins each prior
//! state. Unlike that one, they restate their rules. `tests/node` holds the code to the same cases.

mod changes;
mod releases;
