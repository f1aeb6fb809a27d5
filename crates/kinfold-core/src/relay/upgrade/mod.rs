//! Converting what the relays of earlier releases stored.

mod mailboxes_2;
