//! An owner is told of every guardian that has failed and whose phone still wakes (R14, R15).

use kinfold_core::{Phase, Role, Status, Trouble};

/// A guardian that `owner` shows as well, though `phase_of` says that it does not act as one.
pub(in crate::hostile) fn untold(
    owner: &Status,
    phase_of: impl Fn(&str) -> Option<Phase>,
) -> Option<String> {
    let guardians = owner.members.iter().filter(|member| member.role == Role::Guardian);
    // Silence takes days, so it excuses nothing here.
    let well = guardians.filter(|member| matches!(member.trouble, None | Some(Trouble::Silent)));
    well.filter_map(|member| Some((&member.name, phase_of(&member.name)?)))
        .find(|(_, phase)| !matches!(phase, Phase::Active | Phase::Halted))
        .map(|(name, phase)| format!("its owner counts on {name}, which is {phase:?}"))
}
