//! The program as people use it: the real binary, with each phone and relay a process of its own.

#![cfg(test)]

mod bounds;
mod care;
mod cells;
mod changes;
mod damage;
mod data;
mod drafts;
mod fleet;
mod fleet_runner;
mod imports;
mod listing;
mod local;
mod moving;
mod old_disks;
mod passes;
mod people;
mod pipes;
mod pushes;
mod recovering;
mod relays;
#[path = "../releases/mod.rs"]
mod releases;
mod saving;
mod sign_in;
mod stuck;
mod succession;
mod support;
mod upgrades;
