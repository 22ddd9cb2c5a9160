//! Wide transactions that share busy keys take turns at their home.

use super::*;

/// The bank and three customers are busy at once, since each use of a key counts.
fn wide(number: usize) -> Command {
    let busy = ["{a}", "{b}", "{c}", BANK, BANK].repeat(8).into_iter().map(|key| adjust(key, 1));
    let cold = (0..8).map(|at| adjust(&format!("{{d{}}}", (number + at) % 20), 1));
    atomic(Vec::from_iter(busy.chain(cold)))
}

#[test]
fn two_routers_wide_payments_take_turns_and_none_starts_again() {
    let mut cluster = two_ranges(3);
    (0..400).for_each(|number| cluster.submit_command(number % 2, wide(number)));
    assert!((0..400).all(|number| cluster.await_result(number % 2).is_ok()));
    let counts = [0, 1].map(|router| cluster.dispatcher(router).transactions().counters().clone());
    assert_eq!(counts.map(|it| (it.retries, it.recoveries)), [(0, 0); 2]);
    assert_eq!(["{a}", BANK].map(|key| cluster.ask(1, get(key))), ["3200", "6500"].map(found));
    await_no_locks(&mut cluster);
}

#[test]
fn a_dead_routers_turn_stops_no_read_or_small_payment_and_is_cleared_away() {
    let mut cluster = two_ranges(3);
    stop_at(&mut cluster, wide(0), |ask| matches!(ask, Ask::Lock(it) if it.home == "{zenith}"));
    cluster.crash(first_router(&cluster));
    cluster.heal();
    assert_eq!(cluster.ask(1, pay("1", 30)), balances([70, 130]));
    assert_balances(&mut cluster, [70, 130]);
    cluster.run(50);
    assert!(lock_rows(&cluster) > 0, "the turn is still held");
    assert!(await_no_locks(&mut cluster) <= 1_000);
    assert!(cluster.ask(1, wide(1)).is_ok());
    assert_eq!(cluster.ask(1, get("{a}")), found("8"));
}
