//! What knows the formats of earlier releases.

#[allow(clippy::needless_update, reason = "the conversions hold for fields yet to come")]
pub(super) mod contents_2;
#[allow(clippy::needless_update, reason = "the conversions hold for fields yet to come")]
pub(super) mod contents_3;
#[allow(clippy::needless_update, reason = "the conversions hold for fields yet to come")]
pub(super) mod contents_4;
pub(crate) mod hidden_rows;
pub(super) mod parcel_1;
pub(super) mod rows_2;
pub(super) mod rows_3;
