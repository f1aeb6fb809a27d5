//! Whole nodes, driven through their public calls on virtual time.

#![allow(clippy::unwrap_used)]

mod addresses;
mod agreement;
mod behind;
mod blind;
mod bounds;
mod cancels;
mod cards;
mod consent;
mod copies;
mod deletion;
mod disks;
mod edits;
mod forgetting;
mod health;
mod history;
mod index;
mod life;
mod links;
mod live;
mod mailboxes;
mod moving;
mod offers;
mod orphans;
mod out_of_reach;
mod outdated;
mod overload;
mod phases;
mod quiet;
#[cfg(feature = "liar")]
mod releases;
mod removals;
mod repairs;
mod revocations;
mod room;
mod saves;
mod seats;
mod shape;
mod sign_in;
mod space;
mod stale;
mod succession;
mod successors_copies;
mod tokens;
mod transcripts;
mod turns;
mod unsaid;
mod upkeep;
mod waits;
mod wakes;
mod watchers;
mod whole;
mod windows;
mod world;
mod years;
