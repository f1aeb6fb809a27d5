//! What `fuzz/` runs under libFuzzer, and the tests below run briefly under proptest.
//!
//! It lives here because it signs with a node's keys. The `fuzzing` feature only adds this module,
//! and changes nothing else.

mod backups;
mod draft_backup;
mod forger;
mod look_up;
mod parcel;
mod secrets;
mod seeds;
mod story;
mod targets;
mod twins;

use std::sync::LazyLock;

pub use self::backups::BACKUP;
pub use self::draft_backup::DRAFT_BACKUP;
pub use self::look_up::LOOK_UP;
pub use self::parcel::PARCEL;
pub use self::secrets::SECRETS;
pub use self::story::Story;
pub use self::targets::{
    BODIES, CHAIN, FRAME_END, FRAMES, ROWS, TOKENS, VAULT, play_within, split,
};
pub use self::twins::{LETTERS, TWINS};

/// One decoder, with all that stands behind it.
pub struct Target {
    /// Valid inputs, for a fuzzer to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Tries one input.
    pub run: fn(&[u8]),
}

/// The story that all targets share. It is the same in every process.
pub fn story() -> &'static Story {
    static STORY: LazyLock<Story> = LazyLock::new(|| Story::play().expect("the story plays"));
    &STORY
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use proptest::prelude::*;
    use proptest::sample::{Index, select};
    use proptest::test_runner::{Config, TestRunner};

    use super::*;
    use crate::limits::Limits;

    /// Runs `target` on seeds with a few bytes changed, cut out or put in.
    fn mutate(target: &Target, cases: u32) {
        let seeds = (target.seeds)();
        let huge = [[0xff; 9].as_slice(), &[1]].concat();
        let patch = prop_oneof![
            any::<[u8; 1]>().prop_map(Vec::from),
            select(vec![vec![], vec![0], vec![1], huge])
        ];
        let edit = (any::<Index>(), select(&[0, 1, 1, 1, 32][..]), patch);
        let inputs = (any::<Index>(), prop::collection::vec(edit, 1..3));
        let config = Config { cases, failure_persistence: None, ..Config::default() };
        let outcome = TestRunner::new_with_rng(config, TestRunner::deterministic().new_rng()).run(
            &inputs,
            |(seed, edits)| {
                let mut input = seed.get(&seeds).clone();
                for (at, cut, patch) in edits {
                    let at = at.index(input.len() + 1);
                    input.splice(at..input.len().min(at + cut), patch);
                }
                (target.run)(&input);
                Ok(())
            },
        );
        outcome.unwrap();
    }

    #[test]
    #[ignore = "needs the Python packages py_ecc and blake3"]
    fn py_ecc_verifies_the_commits_of_an_exported_chain() {
        let Story { identity, chain, .. } = story();
        let summary = chain.as_ref().unwrap().verify(*identity).unwrap();
        // Five operations, the cancellation that follows from the removal (R17), and the recovery.
        assert_eq!(summary.signatures.len(), 7);
        let mut json = serde_json::to_value(summary).unwrap();
        json["identity"] = identity.to_string().into();
        let tool = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/verify_commits.py");
        let mut python = Command::new("python3").arg(tool).stdin(Stdio::piped()).spawn().unwrap();
        serde_json::to_writer(python.stdin.take().unwrap(), &json).unwrap();
        assert!(python.wait().unwrap().success());
    }

    #[test]
    fn replayed_frames_get_past_every_check() {
        let mut stored = [0; 3];
        for scene in &story().scenes {
            let counters = targets::receive(scene, &scene.frames.join(targets::FRAME_END)).unwrap();
            stored[0] += counters.facts_stored;
            stored[1] += counters.statements_stored;
            stored[2] += counters.commits_applied;
        }
        assert!(stored.iter().all(|count| *count > 40), "{stored:?}");
    }

    #[test]
    fn a_role_that_asks_again_sees_at_once_what_the_network_then_shows() {
        use crate::node::env::heard::Want;
        let (id, mut voided) = (story().journal, 0);
        for scene in story().scenes.iter().filter(|scene| scene.has_vault()) {
            let mut node = scene.open(&scene.disk.to_disk(), false).unwrap();
            targets::talk(scene, &mut node, &scene.frames.join(targets::FRAME_END)).unwrap();
            let mut foreseen = node.heard(id);
            if foreseen.has_fetched {
                foreseen.want(&mut node.env, Want::AskAgain);
                assert_eq!(node.heard(id), foreseen);
                node.with(id, |_, _| Ok(())).unwrap();
                assert!(node.env.wants.is_empty() && !foreseen.has_fetched);
                assert_eq!(node.heard(id), foreseen);
                voided += 1;
            }
        }
        assert!(voided > 0, "no scene ends with an answer");
    }

    #[test]
    fn changed_frames_fail_no_node() {
        mutate(&FRAMES, 3_000);
    }

    #[test]
    fn changed_frames_of_a_twin_fail_no_relay() {
        mutate(&TWINS, 1_000);
    }

    #[test]
    fn changed_letters_about_pushes_fail_no_relay() {
        mutate(&LETTERS, 300);
    }

    #[test]
    fn changed_backups_are_refused_or_fail_no_relay() {
        mutate(&BACKUP, 300);
    }

    #[test]
    fn changed_bodies_fail_no_device() {
        mutate(&BODIES, 500);
    }

    #[test]
    fn changed_secrets_fail_no_phone() {
        mutate(&SECRETS, 300);
    }

    #[test]
    fn extreme_limits_cause_no_panic() {
        let defaults = serde_json::to_value(Limits::phone()).unwrap();
        let mut scenes = (0..).step_by(7);
        for name in defaults.as_object().unwrap().keys() {
            for value in [0, 1, u64::MAX] {
                let mut limits = defaults.clone();
                limits[name] = value.into();
                let limits: Limits = serde_json::from_value(limits).unwrap();
                scenes.by_ref().take(10).for_each(|scene| play_within(limits.clone(), scene));
            }
        }
    }

    #[test]
    fn changed_tokens_fail_no_phone() {
        mutate(&TOKENS, 3_000);
    }

    #[test]
    fn changed_chains_forge_nothing() {
        mutate(&CHAIN, 200);
    }

    #[test]
    fn changed_answers_give_a_look_up_no_false_keys() {
        mutate(&LOOK_UP, 100);
    }

    #[test]
    fn changed_vaults_cause_no_panic() {
        mutate(&VAULT, 1_000);
    }

    #[test]
    fn changed_parcels_bring_nothing_else_and_cause_no_panic() {
        assert!((PARCEL.seeds)().len() > 4);
        mutate(&PARCEL, 300);
    }

    #[test]
    fn changed_backups_of_a_draft_restore_all_or_nothing() {
        (DRAFT_BACKUP.seeds)().iter().for_each(|seed| (DRAFT_BACKUP.run)(seed));
        mutate(&DRAFT_BACKUP, 100);
    }

    /// Zeros decode as a segment with no facts, on which a walk along its log once stood still.
    #[test]
    fn a_row_of_zeros_stalls_no_node() {
        for seed in (ROWS.seeds)() {
            (ROWS.run)(&[&seed[..4], &[0; 200]].concat());
        }
    }

    #[test]
    fn the_largest_count_of_bytes_overflows_no_scrub() {
        let totals = crate::node::env::Totals { bytes: u64::MAX, ..Default::default() };
        let row = [&[1, 0], &crate::ids::encode(&totals)[..]].concat();
        targets::for_each_scene(25, |_| vec![row.clone()]).iter().for_each(|it| (ROWS.run)(it));
    }

    #[test]
    fn changed_rows_cause_no_panic() {
        mutate(&ROWS, 1_000);
    }
}
