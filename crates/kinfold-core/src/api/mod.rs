//! The plain values that pass between a node and whoever drives it.

mod changes;
mod completeness;
mod contact;
mod data;
mod driver;
mod endpoint;
mod holdup;
mod people;
mod push;
mod space;
mod succession;
mod wake;

pub use changes::*;
pub use completeness::*;
pub use data::*;
pub use driver::*;
pub use endpoint::Endpoint;
pub use holdup::*;
pub use people::*;
pub use push::*;
pub use space::*;
pub use succession::*;
pub use wake::*;
