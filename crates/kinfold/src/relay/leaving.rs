//! A relay of a service that is told to stop first hands its phones to the others.

use std::time::{Duration, Instant};

use kinfold_core::{CELL_WAIT_MS, Forwarder, Mailboxes};

use crate::Listener;
use crate::net::Host;

/// By then each commit has been answered or given up, and a phone that reads has hung up.
const PATIENCE: Duration = Duration::from_millis(CELL_WAIT_MS + 1_000);
const POLL: Duration = Duration::from_millis(10);

/// Returns once all phones have gone, or have had their time.
pub fn send_phones_away(
    listener: &Listener,
    host: &Host,
    (mailboxes, forwarder): (&Mailboxes, Option<&Forwarder>),
) {
    // A closed port sends a phone or a load balancer on at once, where `busy` would make the phone wait.
    listener.close_port();
    let (start, phones) = (Instant::now(), host.connection_count());
    forwarder.map_or_else(|| mailboxes.send_phones_away(), Forwarder::send_phones_away);
    // Other relays' phones may have legs here.
    while (host.connection_count() > 0 || mailboxes.counters().links > 0)
        && start.elapsed() < PATIENCE
    {
        std::thread::sleep(POLL);
    }
    tracing::info!(phones, cut = host.connection_count(), "sent the phones elsewhere");
}
