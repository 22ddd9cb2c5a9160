//! The quick set of seeds, with real signatures.

use std::fmt::Write;
use std::ops::Range;

use countersign_sim::{Mode, SEEDS_IN_CELLS, Tally, run, run_without_payments};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn run_all(mode: Mode, seeds: Range<u64>) -> Tally {
    let (mut total, count) = (Tally::default(), seeds.end - seeds.start);
    for result in seeds.into_par_iter().map(|seed| run(seed, mode, None)).collect::<Vec<_>>() {
        total.merge(&result.unwrap_or_else(|failure| panic!("{failure}")));
    }
    for what in ["payments across tags", "audits across tags", "snapshots of payments read"] {
        assert!(mode == Mode::Fuzz || total.count(what) >= count, "the seeds had few {what}:\n{total}");
    }
    total
}

#[test]
fn the_promises_hold_while_much_goes_wrong() {
    let total = run_all(Mode::Promises, 0..40);
    let expected = [
        "operations answered",
        "repeats in another order",
        "cluster snapshots read",
        "deaths",
        "images begun",
        "wound: old disk",
        "altered: a lock or an outcome",
        "isolations endured",
        "new key: node",
        "new key: approver",
        "new key: coordinator",
        "new key: router",
        "new key: operator",
        "lie: vote",
        "lies reported in time",
    ];
    for what in expected {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
}

#[test]
fn they_hold_for_more_seeds_beside_those() {
    assert!(run_all(Mode::Promises, 40..120).count("operations answered") > 0);
}

#[test]
fn they_hold_until_the_upgrade_is_signed() {
    assert!(run_all(Mode::Unsigned, 0..8).count("cluster snapshots read") > 0);
}

#[test]
fn no_starved_or_stuttering_node_fails_a_request_and_no_slow_disk_stops_a_repair() {
    assert_eq!(run_all(Mode::Slow, 0..8).count("slow spells endured"), 8);
}

#[test]
fn they_hold_in_cells() {
    let seeds = |count| SEEDS_IN_CELLS.start..SEEDS_IN_CELLS.start + count;
    let total = run_all(Mode::Promises, seeds(12));
    for what in ["operator: cells change", "deaths", "answers forwarded"] {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
    run_all(Mode::Forks, seeds(4));
}

#[test]
fn they_hold_while_a_cluster_moves_into_cells_and_back() {
    let total = run_all(Mode::Dial, 0..13);
    let meanwhile = ["deaths", "splits", "merges"].map(|what| format!("{what} while the dial turns"));
    let steering = ["steps of the dial", "operator: dial held", "operator: no cells", "operator: drain"];
    for what in meanwhile.iter().map(String::as_str).chain(steering) {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
}

#[test]
fn they_hold_on_the_real_log_and_store_and_a_seed_still_decides_everything() {
    let again = || run(5, Mode::Sectors, None).map(|tally| tally.to_string());
    let (total, (first, second)) = rayon::join(|| run_all(Mode::Sectors, 0..5), || rayon::join(again, again));
    assert!(total.count("images begun") > 0, "{total}");
    assert_eq!(first.unwrap(), second.unwrap());
}

#[test]
fn pipelines_of_resp_keep_their_order_and_their_errors_are_true() {
    let total = run_all(Mode::Resp, 0..12);
    for what in ["resp: answered", "resp: refused", "resp: unknown", "resp: connections lost"] {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
}

#[test]
fn a_lying_node_forges_nothing_and_gets_no_sound_one_blamed() {
    let total = run_all(Mode::Liar, 0..30);
    for lie in [
        "forged write",
        "replayed writes",
        "false answer",
        "false witness",
        "usurpation",
        "clock jump",
        "false hint",
    ] {
        assert!(total.count(&format!("lie: {lie}")) > 0, "no seed had any {lie:?}:\n{total}");
    }
}

#[test]
fn a_node_that_forks_and_lies_in_votes_loses_no_write_while_another_fails() {
    let total = run_all(Mode::Forks, 0..30);
    let lies = [
        "twins",
        "false vote",
        "incitement",
        "denial",
        "false refusal",
        "false health",
        "false promise",
        "no answer",
        "false early entries",
    ];
    for what in
        lies.map(|lie| format!("lie: {lie}")).iter().map(String::as_str).chain(["faults beside a liar"])
    {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
}

#[test]
fn nor_while_the_others_fail_together_and_are_cut_off() {
    let total = run_all(Mode::Partings, 1_000..1_008);
    for what in ["cuts beside a liar", "faults beside a liar", "lie: twins", "lie: empty deposit"] {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
}

#[test]
fn nor_while_approvers_lose_their_power_with_a_depositor() {
    let total = run_all(Mode::Blackouts, 0..4);
    assert!(total.count("power cuts at approvers") > 0, "{total}");
}

#[test]
fn ranges_serve_in_time_through_outages_with_no_operator() {
    let total = run_all(Mode::Outages, 0..30);
    let restarts =
        ["clean", "crash", "power loss"].map(|how| format!("restarts beside a failed node: {how}"));
    let others = ["losses of a whole range's copy", "fault: hours pass", "wound: node lost"];
    for what in restarts.iter().map(String::as_str).chain(others) {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
    assert_eq!(total.count("operator: vouch"), 0);
}

#[test]
fn no_range_needs_payments_to_wake_it_after_outages_and_lost_disks() {
    for (mode, seeds) in [(Mode::Outages, 0..30), (Mode::Disks, 0..40)] {
        seeds.into_par_iter().for_each(|seed| {
            let tally = run_without_payments(seed, mode, None).unwrap_or_else(|it| panic!("{mode:?} {it}"));
            assert_eq!(tally.count("payments across tags"), 0);
        });
    }
}

#[test]
fn ranges_serve_in_time_when_a_site_is_lost() {
    let total = run_all(Mode::Sites, 0..16);
    for what in ["sites lost: crash", "sites lost: power loss", "sites lost: partition", "operator: sites"] {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
}

#[test]
fn no_write_is_lost_with_a_disk_while_its_other_holder_is_silent() {
    let total = run_all(Mode::Disks, 0..40);
    for what in ["wound: last synced moments lost", "new key: replaced host"] {
        assert!(total.count(what) > 0, "no seed had any {what:?}:\n{total}");
    }
}

#[test]
fn no_write_is_lost_with_a_disk_that_has_a_proof_beside_a_leader_that_died_before_its_own_sync() {
    let total = run_all(Mode::Proofs, 0..30);
    assert!(total.count("storms that outrun a leader") > 30);
    // A stream counts as an image only once it has ended, so no seed fails for one that is given up.
    assert!(total.count("streams begun in a calm") > 0, "{total}");
    assert_eq!(total.count("streams thrown away in a calm"), 0, "a repair took a second stream");
}

#[test]
fn no_garbled_message_makes_a_process_panic() {
    let total = run_all(Mode::Fuzz, 0..20);
    assert!(total.count("garbled messages") > 10_000, "{total}");
}

#[test]
fn a_seed_replays_exactly_with_or_without_a_trace() {
    let traced = |seed| {
        let mut trace = String::new();
        let result = run(seed, Mode::Promises, Some(&mut |line| writeln!(trace, "{line}").unwrap()));
        (result, trace)
    };
    for seed in 0..3 {
        let first = traced(seed);
        assert!(first == traced(seed), "seed {seed} did not replay");
        assert_eq!(first.0, run(seed, Mode::Promises, None));
        assert!(first.1 != traced(seed + 1).1, "the seed made no difference");
    }
}
