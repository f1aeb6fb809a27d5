//! Models of the rules that span epochs: yeses and withdrawals (R9, R10), and releases (R17).
//!
//! Each takes from the model of one agreement that exactly one eligible proposal wins each prior
//! state. Unlike that one, they restate their rules. `tests/node` holds the code to the same cases.

mod changes;
mod releases;

use std::collections::BTreeSet;

use stateright::Model;

/// Whether the actions that are `allowed` lead from `state` to one that `is_goal`.
fn can_reach<M: Model<State: Clone + Ord>>(
    model: &M,
    state: &M::State,
    allowed: impl Fn(&M::Action) -> bool,
    is_goal: impl Fn(&M::State) -> bool,
) -> bool {
    let (mut seen, mut open) = (BTreeSet::new(), vec![state.clone()]);
    while let Some(state) = open.pop() {
        if is_goal(&state) {
            return true;
        }
        let steps = model.next_steps(&state).into_iter().filter(|(action, _)| allowed(action));
        open.extend(steps.map(|(_, next)| next).filter(|next| seen.insert(next.clone())));
    }
    false
}
