//! Taking an operator's order to ban a journal, or to lift its ban.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use kinfold_core::CELL_WAIT_MS;
use tokio::time::{Instant, sleep};

use super::Context;
use crate::cells::bans::{Answer, Question, write_copy};
use crate::net::Reader;
use crate::relay::guest::{Watched, commit_if_due};

const POLL: Duration = Duration::from_millis(10);

impl Context {
    /// Replies once the order's round has ended, or has taken too long.
    pub(super) async fn take_ban(&self, mut reader: Reader) -> io::Result<Infallible> {
        let Question { journal, order } = serde_json::from_slice(&reader.next_frame().await?)?;
        let (Self { service, opening, .. }, waits) = (self.clone(), &self.service.waits);
        let give = move || {
            let order = opening.mailboxes.order_ban(journal, order, service.clock.now());
            commit_if_due(&service, &opening);
            Watched(service).report(order)
        };
        let Some(order) = waits.on_disk_thread(true, give).await?? else {
            return super::tell_operator(reader, &Answer::default()).await;
        };
        let deadline = Instant::now() + Duration::from_millis(CELL_WAIT_MS);
        while order.waits() && Instant::now() < deadline {
            sleep(POLL).await;
        }
        let Self { service, opening, .. } = self.clone();
        let judge = move || {
            write_copy(&service.options.ban_numbers_path(), &opening.mailboxes);
            let is_obeyed = opening.mailboxes.is_obeyed(&order, service.clock.now());
            let answer = |is_obeyed| Answer { is_change: order.is_change, is_obeyed };
            Watched(service).report(is_obeyed).map(answer)
        };
        super::tell_operator(reader, &waits.on_disk_thread(true, judge).await??).await
    }
}
