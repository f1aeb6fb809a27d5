//! Opening a phone on whatever its disk holds, repairing it, and moving it (R14, R15, R19).

mod behind;
mod moving;
mod open;
pub(super) mod parcel;
pub(super) mod parked;
pub(super) mod repair;
#[cfg(test)]
mod tests;
mod unsaid;
