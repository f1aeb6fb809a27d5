//! A quick, fixed set of the hostile simulator's seeds.

use std::ops::Range;

use kinfold_fleet::hostile::{self, Kind, Trials};

#[test]
fn a_late_closing_may_leave_out_a_fork_that_the_commit_rules_out() {
    hold(Kind::Liars, 41_017_209..41_017_210, &[]);
}

#[test]
#[should_panic(expected = "never ends: Delete")]
fn known_issue_deletes_that_fit_one_by_one_are_acknowledged() {
    hold_in_cells(Kind::Disks, 36_000_577..36_000_578);
}

#[test]
#[should_panic(expected = "130 days after they were replaced")]
fn known_issue_devices_do_not_cancel_their_own_compaction() {
    hold_in_cells(Kind::Renames, 36_000_515..36_000_516);
}

#[test]
#[should_panic(expected = "keeps a mailbox of another cell")]
fn known_issue_a_relay_drops_the_mailboxes_of_another_cell() {
    hold_in_cells(Kind::Releases, 36_000_042..36_000_043);
}

#[test]
#[should_panic(expected = "frames were sent with nothing left to do")]
fn known_issue_a_service_with_pushes_falls_silent() {
    hold_in_cells(Kind::Pushes, 36_000_598..36_000_599);
}

#[test]
fn the_promises_hold_while_buckets_fail() {
    hold(Kind::Buckets, 0..20, &["object_checked", "object_lost", "crash_after_object"]);
}

#[test]
fn all_hear_the_statements_of_a_later_release() {
    hold(Kind::Releases, 0..20, &["later_hint", "later_statement"]);
}

#[test]
fn the_promises_hold() {
    let moves = [
        "acked",
        "commit",
        "recovered",
        "read_when_whole",
        "refused",
        "busy",
        "rot",
        "restore_everything",
        "rot_all",
        "complete_checked",
    ];
    hold(Kind::Honest, 0..200, &moves);
}

#[test]
fn they_hold_on_the_other_kinds_of_seed() {
    let moves = [
        "moved_in",
        "move_interrupted",
        "move_put_back",
        "move_new_lost",
        "move_cancelled",
        "move_void_parcel",
        "copy_online",
    ];
    for (kind, moves) in [
        (
            Kind::Liars,
            &["lie_forks", "lie_take_back", "lie_receipt", "lie_closing", "lie_vote"][..],
        ),
        (Kind::Narrow, &["recovered"]),
        (Kind::Disks, &["relapse"]),
        (Kind::Moves, &moves),
        (Kind::Deletes, &["deleted"]),
    ] {
        hold(kind, 0..30, moves);
    }
}

#[test]
fn they_hold_in_cells_whose_sites_disks_and_links_fail() {
    let cells = |kind| Trials { kind, cells: true };
    let sites = ["site_down", "site_cut", "site_silent", "site_empty", "site_put_back"];
    hold(
        cells(Kind::Honest),
        0..20,
        &[
            &sites[..],
            &[
                "twins_parted",
                "audited_answers",
                "partition_moves",
                "relay_replaced",
                "two_sites_lost",
            ],
        ]
        .concat(),
    );
    hold(cells(Kind::Liars), 0..5, &["recovered"]);
    hold(cells(Kind::Narrow), 0..5, &["acked"]);
    hold(cells(Kind::Deletes), 0..5, &["deleted"]);
}

#[test]
fn they_hold_in_cells_whose_disks_fill_hang_or_are_all_emptied() {
    let moves = ["twin_fills", "twin_slows", "cell_emptied"];
    hold(Trials { kind: Kind::Disks, cells: true }, 2..8, &moves);
}

#[test]
fn they_hold_in_cells_on_the_other_kinds_of_seed() {
    for kind in
        [Kind::Disks, Kind::Moves, Kind::Edits, Kind::Repairs, Kind::Snapshots, Kind::Releases]
    {
        hold(Trials { kind, cells: true }, 0..2, &["audited_answers"]);
    }
}

#[test]
fn they_hold_in_cells_on_the_long_kinds_of_seed() {
    for kind in [Kind::People, Kind::Consent, Kind::Months] {
        hold(Trials { kind, cells: true }, 0..1, &["audited_answers"]);
    }
}

#[test]
fn an_answer_that_a_lagging_relay_forwards_is_audited_against_the_twin_that_wrote_it() {
    let trials = Trials { kind: Kind::Repairs, cells: true };
    hold(trials, 41_011_707..41_011_708, &["site_empty", "answers_between_syncs"]);
}

#[test]
fn a_cell_keeps_each_phones_budget_of_pushes() {
    let trials = Trials { kind: Kind::Pushes, cells: true };
    hold(trials, 33..40, &["pushed_again", "site_down", "site_put_back", "clock"]);
}

#[test]
fn a_cell_deletes_the_objects_that_it_has_condemned() {
    hold(Trials { kind: Kind::Buckets, cells: true }, 2..11, &["crash_after_object"]);
}

#[test]
fn no_device_shows_part_of_a_batch_or_a_wrong_mirror() {
    let moves = ["batch", "mirror_followed", "successor_mirrored", "hit_both", "recovered"];
    hold(Kind::Batches, 0..12, &moves);
}

#[test]
fn no_hidden_value_returns_and_no_renamed_one_lacks_a_name() {
    hold(Kind::Renames, 0..12, &["hot_rename", "hot_names_checked", "hot_checked", "recovered"]);
}

#[test]
fn users_see_what_the_model_does() {
    hold(Kind::Edits, 0..12, &["edit_if", "edit_conflict", "keep_orphan", "discard_orphan"]);
}

#[test]
fn a_repair_loses_no_sound_save_and_makes_none() {
    hold(Kind::Repairs, 0..20, &["hit_first", "hit_second", "hit_both", "keep_orphan"]);
}

#[test]
fn no_save_from_a_snapshot_is_taken_for_a_lost_one() {
    hold(Kind::Snapshots, 0..12, &["restore_blocks"]);
}

#[test]
fn waits_end_after_months_of_short_wakes() {
    hold(Kind::Months, 0..2, &["compacted"]);
    // Its only relay has no room for the journal.
    hold(Kind::Months, 94_800_018..94_800_019, &[]);
}

#[test]
fn nothing_goes_without_consent_or_a_second_yes() {
    hold(
        Kind::Consent,
        0..6,
        &["released_on_consent", "released_on_second_yes", "kept_without_consent"],
    );
}

#[test]
fn the_story_of_consent_ends_though_the_storm_left_calls_open() {
    for seed in [28, 12_000_044] {
        hold(Trials { kind: Kind::Consent, cells: true }, seed..seed + 1, &[]);
    }
}

#[test]
fn a_replaced_value_goes_after_the_guardians_second_yeses() {
    hold(Trials { kind: Kind::Consent, cells: true }, 75..76, &["released_on_second_yes"]);
}

#[test]
fn people_can_say_no_and_change_roles() {
    hold(Kind::People, 0..6, &["declined_recovery", "cancelled", "hand_on", "revoke"]);
}

#[test]
fn no_seat_comes_of_a_forged_or_old_invitation_and_no_deal_skips_a_sleeper() {
    hold(Kind::People, 6..8, &["forged_role", "old_acceptance", "sleeper"]);
}

#[test]
fn they_hold_on_seeds_that_have_failed() {
    let narrow = [2792, 3984, 4910, 3_114_801].map(|seed| (Kind::Narrow, seed));
    let honest = [
        10069, 1_042_749, 2_089_031, 2_098_268, 40_004_628, 40_007_316, 40_010_633, 49_022_738,
        70_014_944,
    ];
    let honest = honest.map(|seed| (Kind::Honest, seed));
    let others = [
        (Kind::Liars, 3563),
        (Kind::Liars, 3_109_269),
        (Kind::Disks, 1_117_096),
        (Kind::Disks, 21_109_404),
        (Kind::Batches, 1238),
    ];
    let moves =
        [551, 2659, 8_100_293, 51_003_322, 51_008_845, 94_001_495].map(|seed| (Kind::Moves, seed));
    let edits =
        [7_310_190, 8_100_150, 8_200_063, 33_000_276, 93_000_444].map(|seed| (Kind::Edits, seed));
    let people = [21_000_054, 93_001_556, 93_002_153].map(|seed| (Kind::People, seed));
    let repairs = [760, 6_200_232].map(|seed| (Kind::Repairs, seed));
    for (kind, seed) in [&narrow[..], &moves, &edits, &repairs, &people, &honest, &others].concat()
    {
        hold(kind, seed..seed + 1, &[]);
    }
}

#[test]
fn they_hold_in_cells_on_seeds_that_have_failed() {
    for (kind, seed) in [
        (Kind::Moves, 31_000_040),
        (Kind::Edits, 31_000_114),
        (Kind::Edits, 88_100_032),
        (Kind::People, 31_000_234),
        (Kind::Liars, 31_000_253),
        (Kind::Narrow, 31_000_410),
        (Kind::Deletes, 31_000_465),
        (Kind::Repairs, 41_005_774),
    ] {
        hold_in_cells(kind, seed..seed + 1);
    }
}

#[test]
fn a_seed_repeats_exactly() {
    let trace = |seed| {
        let mut lines = Vec::new();
        hostile::run_seed(Kind::Liars, seed, &mut |line| lines.push(line.to_string()));
        lines
    };
    assert_eq!(trace(7), trace(7));
    assert_ne!(trace(7), trace(8));
}

/// Runs `seeds`, and then the next ones until each of `moves` has been made. Any change to the
/// protocol changes which seeds make a rare move.
fn hold(kind: impl Into<Trials> + Copy, seeds: Range<u64>, moves: &[&str]) {
    let mut missing = moves.to_vec();
    let more = (seeds.end..seeds.end + 200).map(|seed| seed..seed + 1);
    for seeds in [seeds].into_iter().chain(more) {
        let summary = hostile::run(kind, seeds, |_, _| {});
        assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
        missing.retain(|it| !summary.counts.contains_key(it));
        if missing.is_empty() {
            return;
        }
    }
    panic!("no seed of {:?} reached {missing:?}", kind.into());
}

/// Stops at the first seed that fails. The others are for when a change to the protocol has changed what that one does.
fn hold_in_cells(kind: Kind, seeds: Range<u64>) {
    seeds.for_each(|seed| hold(Trials { kind, cells: true }, seed..seed + 1, &[]));
}

#[test]
fn a_successor_has_the_parked_value_of_a_key_that_was_renamed() {
    [99_000_024, 99_000_038, 99_000_054]
        .into_iter()
        .for_each(|it| hold(Kind::Renames, it..it + 1, &[]));
}

#[test]
fn a_successor_shows_only_firm_values_after_renames() {
    hold(Kind::Renames, 99_000_091..99_000_092, &[]);
}
