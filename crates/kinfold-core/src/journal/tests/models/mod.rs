//! Model checks that run the production journal: every state within small bounds is visited.
//!
//! They take from the model of one agreement that one proposal wins each prior state, so their
//! commits follow a script. The ignored tests have wider bounds:
//! `cargo test --release -p kinfold-core --lib models -- --include-ignored --nocapture`.

mod bases;
mod deletion;
mod objections;
mod proposals;
mod receipts;
mod room;
pub(super) mod stage;
mod stripped;
mod survival;
mod tails;
mod waits;

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;

/// The name of a property that does not hold.
type Broken = &'static str;

trait Model {
    type State: Debug + Default;
    type Key: Ord;

    /// The same for states that differ only in how they came about, or by a symmetry.
    fn key(&self, state: &Self::State) -> Self::Key;

    /// Checks `state`, and returns those that can follow it.
    fn visit(&mut self, state: &Self::State) -> Result<Vec<Self::State>, Broken>;
}

/// Visits every state, the nearest first, and stops at one that breaks a property.
fn search<M: Model>(mut model: M) -> Result<(), Broken> {
    let (mut seen, mut open) = (BTreeSet::new(), VecDeque::from([M::State::default()]));
    while let Some(state) = open.pop_front() {
        let next = model.visit(&state).inspect_err(|broken| println!("{broken:?}: {state:?}"))?;
        open.extend(next.into_iter().filter(|next| seen.insert(model.key(next))));
    }
    println!("{}: {} states", std::thread::current().name().unwrap_or_default(), seen.len() + 1);
    Ok(())
}

fn require(holds: bool, property: Broken) -> Result<(), Broken> {
    holds.then_some(()).ok_or(property)
}
