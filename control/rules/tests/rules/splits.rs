use countersign_rules::Refusal::*;
use countersign_rules::bounds::{DRAW_BURST, DRAW_INTERVAL_MS, SPLITS_PER_MINUTE};
use countersign_rules::{OperatorSplit, SplitReason};
use countersign_types::Bytes;
use countersign_types::command::Route;
use countersign_types::order::Statement;

use super::*;

fn ask(log: &mut Testbed, at: &str) -> Result<Applied, Refusal> {
    let (at, range) = (Bytes::from(at.to_owned()), log.map.route(Route::At(at.as_bytes())));
    let wish = Statement::WantSplit { range, version: log.map.version(range).unwrap(), at };
    log.block(&[log.statements(voters(log, range)[0], vec![wish])])
}

/// Returns the child.
fn split(log: &mut Testbed, at: &str) -> RangeId {
    ask(log, at).unwrap();
    log.finish_orders();
    log.map.route(Route::At(at.as_bytes()))
}

fn operator_split(log: &Testbed, at: &'static str) -> Entry {
    let range = log.map.route(Route::At(at.as_bytes()));
    Entry::Split(log.decision(
        log.map.charter(),
        OperatorSplit { range, version: log.map.version(range).unwrap(), at: at.into() },
    ))
}

#[test]
fn a_child_appears_with_its_receipt_and_gets_its_seed_after_that() {
    let mut log = cluster();
    ask(&mut log, "b").unwrap();
    assert_eq!(
        (log.map.route(Route::At(b"b")), log.map.range_count(), log.map.draw_due()),
        (RANGE, 240, None)
    );
    assert_eq!(conviction(&log, Command::Move(balance(&log, RANGE))), ChangeUnderWay);

    let child = RangeId(240);
    assert_eq!(log.finish_orders().touched, [RANGE, child]);
    let (left, right) = (log.map.shape(RANGE).unwrap(), log.map.shape(child).unwrap());
    assert_eq!(
        (left.span.end, right.span.start, right.span.end),
        (Some("b".into()), "b".into(), Some("k000000001".into()))
    );
    assert_eq!((left.version, right.version, left.voters), (1, 1, right.voters));
    assert_eq!(log.map.window(child), log.map.window(RANGE));

    assert_eq!(log.draw().touched, [child]);
    assert_ne!(log.map.window(child), log.map.window(RANGE));
    assert_eq!(log.map.draw_due(), None);
}

#[test]
fn a_draw_needs_three_approvers_shares_for_its_own_round() {
    let mut log = cluster();
    split(&mut log, "b");
    let round = log.map.draw_due().unwrap();
    let (shares, early) = (log.shares(round), log.shares(round - 1));
    let by_node = countersign_types::beacon::Share::draw(&log.identity(ProcessId(0)), round);
    let with =
        |third: &countersign_types::beacon::Share| vec![shares[0].clone(), shares[1].clone(), third.clone()];
    for shares in [shares[..2].to_vec(), with(&shares[1]), with(&early[2]), with(&by_node)] {
        assert_eq!(rejection(&mut log, Entry::Draw { round, shares }), BadDraw);
    }
    assert_eq!(
        rejection(&mut log, Entry::Draw { round: round - 1, shares: early[..3].to_vec() }),
        NothingNew
    );
}

#[test]
fn a_round_does_not_seed_a_child_that_came_after_its_shares_were_out() {
    let mut log = cluster();
    let (first, second) = (split(&mut log, "b"), split(&mut log, "x"));
    assert_eq!((log.draw().touched, log.draw().touched), (vec![first], vec![second]));
}

#[test]
fn a_lineage_has_a_budget_of_draws() {
    let mut log = cluster();
    let draws = |log: &mut Testbed, at: &str| {
        split(log, at);
        !log.draw().touched.is_empty()
    };
    let drawn = (0..20).filter(|i| draws(&mut log, &format!("x{i:02}"))).count();
    assert_eq!(drawn as u64, DRAW_BURST);
    let ordered = log.block(&[operator_split(&log, "x99")]).unwrap().orders;
    assert_eq!(log.map.split_reason(ordered[0].range), SplitReason::Operators);
    log.finish_orders();
    assert_eq!(log.draw().touched.len(), 1, "operators' splits always draw");
    log.wait(DRAW_INTERVAL_MS);
    assert_eq!((draws(&mut log, "y"), draws(&mut log, "z")), (true, false));
}

/// Returns the child, and whether it has drawn a seed.
fn outgrow(log: &mut Testbed, at: &str) -> (RangeId, bool) {
    let (at, range) = (Bytes::from(at.to_owned()), log.map.route(Route::At(at.as_bytes())));
    let wish = Statement::Outgrown { range, version: log.map.version(range).unwrap(), at: at.clone() };
    log.block(&[log.statements(voters(log, range)[0], vec![wish])]).unwrap();
    assert_eq!(log.map.split_reason(range), SplitReason::Size);
    log.finish_orders();
    (log.map.route(Route::At(&at)), !log.draw().touched.is_empty())
}

#[test]
fn a_split_by_size_draws_beyond_the_budget_but_only_from_home() {
    let mut log = cluster();
    for i in 0..3 * DRAW_BURST {
        assert!(outgrow(&mut log, &format!("x{i:02}")).1, "split {i}");
        settle(&mut log);
    }

    // A leader that does not like its new window splits again before its copy can be moved.
    let (child, _) = outgrow(&mut log, "y");
    let window = log.map.window(child);
    assert!(voters(&log, child).iter().any(|node| !window.contains(node)));
    let (grandchild, has_drawn) = outgrow(&mut log, "z");
    assert_eq!((has_drawn, log.map.window(grandchild)), (false, window.clone()));

    settle(&mut log);
    assert!(voters(&log, grandchild).iter().all(|node| window.contains(node)));
    assert_eq!(log.draw().touched, [grandchild]);
}

#[test]
fn a_boundary_lies_inside_the_range_and_outside_any_tag() {
    let mut log = cluster();
    for at in ["", "k000000001", "{tag}inside"] {
        assert_eq!(ask(&mut log, at), Err(NothingNew));
        let entry = operator_split(&log, at);
        assert_eq!(rejection(&mut log, entry), BadBoundary);
    }
    let elsewhere = Entry::Split(
        log.decision(log.map.charter(), OperatorSplit { range: RANGE, version: 0, at: "z".into() }),
    );
    assert_eq!(rejection(&mut log, elsewhere), BadBoundary);
    assert_eq!(split(&mut log, "{tag}"), RangeId(240));
}

#[test]
fn one_voter_cannot_keep_a_range_busy_with_splits() {
    let mut log = cluster();
    let order = ask(&mut log, "b").unwrap().orders.remove(0);
    log.close([log.abandoned(&order, false)]);
    assert_eq!((ask(&mut log, "b"), log.map.range_count()), (Err(NothingNew), 240));
    log.wait(600_000);
    log.kill(&[voters(&log, RANGE)[1]]);
    assert_eq!(ask(&mut log, "b"), Err(NothingNew), "repair comes first");
    settle(&mut log);
    assert_eq!(split(&mut log, "b"), RangeId(241));
}

#[test]
fn splits_have_a_budget() {
    let mut log = Testbed::new(3, 3, 2_000);
    let wish = |i| Statement::WantSplit { range: RangeId(i), version: 0, at: format!("k{i:09}x").into() };
    let entry = log.statements(ProcessId(0), (0..2_000).map(wish).collect());
    assert_eq!(log.block(&[entry]).unwrap().orders.len(), SPLITS_PER_MINUTE as usize);
}
