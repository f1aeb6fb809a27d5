//! The store of a service: mailboxes in PostgreSQL, which any number of relays share.
//!
//! Journals fall into 1,024 *partitions*, each of which one *cell* serves. A cell is a primary and its standbys in
//! other sites. The rules by which a relay uses this store are in the core, behind [`Cells`](kinfold_core::Cells).

mod batch;
mod buffered;
mod cell;
mod copies;
mod damage;
mod draft;
mod heads;
mod leaves;
mod lists;
mod marking;
mod meter;
mod news;
mod operator;
mod options;
mod partitions;
mod patience;
mod postgres;
mod primary;
mod readers;
mod reads;
mod room;
mod schema;
mod session;
mod sizes;
mod together;
mod watch;

pub use self::lists::{Followed, List};
pub(crate) use self::meter::CellReading;
pub use self::operator::{CellStatus, CopyStatus, ServiceOperator, ServiceStatus, check_backup};
pub use self::options::ServiceOptions;
pub(crate) use self::partitions::{began_s, samples};
pub use self::postgres::Postgres;
#[doc(hidden)]
pub use self::schema::Migration;
