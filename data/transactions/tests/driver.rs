//! What the driver asks of its router, step by step.

use std::collections::{BTreeMap, BTreeSet};

use countersign_transactions::{Driver, Ranges};
use countersign_types::command::{Command, Effect, Fault, Glimpse, Mark, Op, Reply, Value, Write};
use countersign_types::disk::Space;
use countersign_types::keys::MAX_VALUE_BYTES;
use countersign_types::transaction::{Ask, Decide, Name, TagStep, Told};
use countersign_types::wire::transactions::Hint;
use countersign_types::{Failure, Feature, Millis, Now, ProcessId, RangeId};

const NOW: Now = Now { steady_ms: 0, unix_ms: 5 };
const PATIENCE_MS: Millis = 3_200;

#[derive(Default)]
struct Asked(Vec<(u32, TagStep)>);

impl Ranges for Asked {
    fn submit(&mut self, _: Now, request: u32, command: Command, _: Millis) {
        let Command::Across(step) = command else { panic!("{command:?}") };
        self.0.push((request, *step));
    }

    fn is_doubted(&self, _: &[u8]) -> bool {
        false
    }

    fn leader_of(&self, _: &[u8]) -> Option<ProcessId> {
        Some(ProcessId(0))
    }

    fn range_of(&self, _: &[u8]) -> RangeId {
        RangeId(0)
    }

    fn may_lock(&self) -> bool {
        true
    }

    fn has(&self, _: Feature) -> bool {
        true
    }
}

#[derive(Default)]
struct Rig {
    driver: Driver,
    asked: Asked,
}

impl Rig {
    fn set(&mut self, keys: &[&str]) {
        let pairs = keys.iter().map(|&key| (key.into(), "1".into())).collect();
        self.driver.submit(
            &mut self.asked,
            NOW,
            (0, PATIENCE_MS),
            Command::One(Write::SetMany { pairs }.into()),
        );
    }

    /// Gives every step so far this reply, and returns them.
    fn answer(&mut self, now: Now, told: Told) -> Vec<TagStep> {
        let (requests, steps): (Vec<_>, _) = std::mem::take(&mut self.asked.0).into_iter().unzip();
        for request in requests {
            self.driver.absorb(&mut self.asked, now, request, Ok(Reply::Across(told.clone().into()).into()));
            self.driver.advance(&mut self.asked, now);
        }
        steps
    }

    fn grant(&mut self) -> Vec<String> {
        let steps = self.answer(NOW, Told::Granted(Vec::new()));
        steps.iter().map(|step| step.tag.escape_ascii().to_string()).collect()
    }

    fn only_unlocks(&self) -> bool {
        matches!(&self.asked.0[..], [(_, TagStep { ask: Ask::Finish(finish), .. })] if finish.changes.is_empty())
    }
}

#[test]
fn a_command_keeps_its_age_and_no_range_can_make_later_ones_younger() {
    let mut rig = Rig::default();
    rig.set(&["a", "z"]);
    rig.grant();
    rig.answer(NOW, Told::TooLate { floor: 1 << 60 });
    rig.set(&["b", "z"]);
    let locks = rig
        .asked
        .0
        .iter()
        .filter_map(|(_, step)| if let Ask::Lock(lock) = &step.ask { Some(lock) } else { None });
    assert_eq!(
        Vec::from_iter(locks.map(|it| (it.since, it.name.number))),
        [(5_000, 1 << 60), (5_001, (1 << 60) + 1)]
    );
}

#[test]
fn hot_keys_are_locked_last_and_the_hottest_not_at_all() {
    let mut rig = Rig::default();
    (0..100).for_each(|at| rig.set(&["bank1", if at % 10 == 0 { "bank2" } else { "bank0" }]));
    while !rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch)).is_empty() {}
    rig.set(&["alice", "bank1", "bank2", "zoe"]);
    assert_eq!(rig.grant(), ["alice", "zoe"]);
    assert_eq!(rig.grant(), ["bank2"]);
    assert!(matches!(&rig.asked.0[..], [(_, TagStep { tag, ask: Ask::Decide(_) })] if *tag == "bank1"));
}

#[test]
fn a_command_whose_time_is_nearly_up_is_refused_rather_than_left_in_doubt() {
    let mut rig = Rig::default();
    rig.set(&["a", "z"]);
    rig.answer(Now { steady_ms: PATIENCE_MS - 100, ..NOW }, Told::Granted(Vec::new()));
    assert_eq!(rig.driver.poll_done(), Some((0, Err(Failure::Overloaded))));
    assert!(rig.only_unlocks());
}

#[test]
fn a_command_whose_rows_make_it_too_large_is_refused_and_lets_go() {
    let (mut rig, keys) = (Rig::default(), Vec::from_iter((0..8).map(|at| format!("{{a}}{at}").into())));
    let read = Op::GetMany { keys: [&keys[..], &["{z}".into()]].concat() };
    let ops = vec![read, Op::Set { key: "{z}".into(), value: "1".into() }];
    rig.driver.submit(&mut rig.asked, NOW, (0, PATIENCE_MS), Command::Atomic { watches: Vec::new(), ops });
    let row = |key| Effect { space: Space::Data, key, value: Some(vec![0; MAX_VALUE_BYTES].into()) };
    rig.answer(NOW, Told::Granted(keys.into_iter().map(row).collect()));
    assert_eq!(
        rig.driver.poll_done(),
        Some((0, Ok(Reply::Each(vec![Value::Fault(Fault::ReadsTooMuch); 2]).into())))
    );
    assert!(rig.only_unlocks());
}

#[test]
fn a_busy_home_forgets_many_outcomes_in_one_entry() {
    let mut rig = Rig::default();
    ["a", "b", "c"].into_iter().for_each(|key| rig.set(&[key, "z"]));
    rig.grant();
    rig.answer(NOW, Told::Decided { values: vec![Value::Ok], read: Some(Vec::new()) });
    rig.answer(NOW, Told::Done);
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 20, ..NOW });
    assert!(matches!(&rig.asked.0[..], [(_, TagStep { ask: Ask::Forget(names), .. })] if names.len() == 3));
}

#[test]
fn a_batch_that_one_lock_holds_up_is_handed_back_and_lets_go_of_the_others() {
    let mut rig = Rig::default();
    let ops = ["a", "b", "z"].map(|key| Op::Set { key: key.into(), value: "1".into() }).into();
    rig.driver.submit_batch(
        &mut rig.asked,
        NOW,
        (0, PATIENCE_MS),
        Command::Atomic { watches: Vec::new(), ops },
    );
    rig.asked.0.pop();
    assert_eq!(rig.grant(), ["a"]);
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 200, ..NOW });
    assert_eq!(rig.driver.poll_done(), None);
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 400, ..NOW });
    assert!(matches!(rig.driver.poll_done(), Some((0, Err(Failure::Invalid(_))))) && rig.only_unlocks());
}

#[test]
fn a_driver_clears_away_the_lock_that_its_own_unfinished_attempt_has_left() {
    let mut rig = Rig::default();
    rig.set(&["a", "b", "z"]);
    let (request, TagStep { tag, ask: Ask::Lock(lock) }) = rig.asked.0.remove(0) else { panic!() };
    // The attempt still waits for its other lock when it gives up the first, and fails to free that.
    rig.driver.absorb(&mut rig.asked, NOW, request, Err(Failure::Unknown));
    let (finish, _) = *rig.asked.0.iter().find(|(_, step)| matches!(step.ask, Ask::Finish(_))).unwrap();
    rig.driver.absorb(&mut rig.asked, NOW, finish, Err(Failure::Overloaded));
    rig.driver.handle_old(&mut rig.asked, NOW, Hint { name: lock.name, home: lock.home, tag: Some(tag) });
    assert!(matches!(rig.asked.0.last(), Some((_, TagStep { ask: Ask::Find { .. }, .. }))));
}

#[test]
fn a_finish_that_fails_is_sent_again_but_not_for_ever() {
    let mut rig = Rig::default();
    rig.set(&["a", "z"]);
    rig.grant();
    rig.answer(NOW, Told::Decided { values: vec![Value::Ok], read: Some(Vec::new()) });
    let mut sent = Vec::new();
    for steady_ms in (0..1_000).step_by(20) {
        for (request, step) in std::mem::take(&mut rig.asked.0) {
            sent.push(step);
            rig.driver.absorb(&mut rig.asked, NOW, request, Err(Failure::Unavailable));
        }
        rig.driver.advance(&mut rig.asked, Now { steady_ms, ..NOW });
    }
    assert!(matches!(sent[0].ask, Ask::Finish(_)));
    assert_eq!(sent, vec![sent[0].clone(); 3]);
    assert!(rig.driver.poll_done().is_some_and(|(_, result)| result.is_ok()) && rig.driver.is_idle());
}

#[test]
fn a_hint_of_a_transaction_that_has_just_ended_is_heeded_only_if_it_comes_again() {
    let mut rig = Rig::default();
    rig.set(&["a", "z"]);
    let [TagStep { tag, ask: Ask::Lock(lock) }] = &rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch))[..]
    else {
        panic!()
    };
    let hint = Hint { name: lock.name, home: lock.home.clone(), tag: Some(tag.clone()) };
    rig.driver.handle_old(&mut rig.asked, NOW, hint.clone());
    assert!(rig.asked.0.is_empty());
    rig.driver.handle_old(&mut rig.asked, Now { steady_ms: 500, ..NOW }, hint);
    assert!(matches!(&rig.asked.0[..], [(_, TagStep { ask: Ask::Find { .. }, .. })]));
}

#[test]
fn a_command_whose_caller_hangs_up_before_it_begins_takes_no_lock() {
    let (mut rig, later) = (Rig::default(), Now { steady_ms: 300, ..NOW });
    (0..2).for_each(|_| rig.set(&["a", "z"]));
    (0..1_000).for_each(|at| rig.set(&[&format!("b{at}"), "z"]));
    let begun = rig.asked.0.len();
    assert!(begun < 200 && rig.driver.waiting() == 1_002 - begun);
    rig.driver.forsake(later, |_| false);
    assert_eq!(rig.driver.poll_done(), None);
    rig.driver.forsake(later, |_| true);
    let results = Vec::from_iter(std::iter::from_fn(|| rig.driver.poll_done()));
    assert_eq!(results, vec![(0, Err(Failure::Overloaded)); 1_002 - begun]);
    assert_eq!(rig.answer(later, Told::Refused(Fault::ReadsTooMuch)).len(), begun);
    assert!(rig.asked.0.is_empty());
}

#[test]
fn wide_commands_that_share_any_key_with_one_under_way_wait_and_then_run_together() {
    let mut rig = Rig::default();
    rig.set(&["a", "b", "c", "x"]);
    rig.set(&["a", "d", "e", "y"]);
    rig.set(&["b", "f", "g", "z"]);
    rig.set(&["h", "i", "j", "w"]);
    let locked = |steps: Vec<TagStep>| Vec::from_iter(steps.into_iter().map(|step| step.tag[0]));
    assert_eq!(locked(rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch))), b"abchij");
    assert_eq!(locked(rig.answer(NOW, Told::Granted(Vec::new()))), b"abdefgz");
    assert!(matches!(&rig.asked.0[..], [(_, TagStep { ask: Ask::Decide(both), .. })] if both.ops.len() == 2));
}

#[test]
fn a_command_that_meets_several_lines_joins_the_one_with_the_widest_head() {
    let mut rig = Rig::default();
    rig.set(&["a", "b", "c", "z"]);
    let first = std::mem::take(&mut rig.asked.0);
    rig.set(&["a", "d", "e", "f", "g", "z"]);
    rig.set(&["g", "h", "i", "z"]);
    // The second command now leads its line, and wants a key that the third has claimed.
    rig.asked.0 = first;
    rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch));
    rig.set(&["g", "h", "z"]);
    assert_eq!(rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch)).len(), 5);
    assert_eq!(rig.grant(), ["g", "h"]);
}

#[test]
fn a_wide_attempt_whose_first_lock_is_stuck_lets_those_in_its_line_go_on_in_time() {
    let mut rig = Rig::default();
    (0..20).for_each(|_| rig.set(&["a", "b", "c", "z"]));
    while !rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch)).is_empty() {}
    rig.set(&["a", "b", "c", "z"]);
    rig.set(&["a", "b", "z"]);
    assert!(matches!(&std::mem::take(&mut rig.asked.0)[..], [(_, stuck)] if stuck.tag == "c"));
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 600, ..NOW });
    assert!(rig.asked.0.is_empty());
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 1_100, ..NOW });
    assert_eq!(rig.grant(), ["a", "b"]);
}

#[test]
fn so_does_the_narrow_head_that_is_left_of_a_wide_one() {
    let mut rig = Rig::default();
    (0..2).for_each(|_| rig.set(&["c", "z"]));
    rig.set(&["a", "b", "c", "z"]);
    rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch));
    // The last two run together and are divided. The one that locks only `c` stays at the head.
    rig.set(&["a", "b", "z"]);
    assert_eq!(rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch)).len(), 3);
    assert_eq!(std::mem::take(&mut rig.asked.0).len(), 4);
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 1_100, ..NOW });
    assert_eq!(rig.grant(), ["a", "b"]);
}

#[test]
fn a_wide_attempt_keeps_the_head_of_its_line_for_longer_but_not_for_long() {
    let (mut rig, keys) = (Rig::default(), Vec::from_iter((0..500).map(|at| format!("k{at:03}"))));
    rig.set(&Vec::from_iter(keys.iter().map(String::as_str)));
    rig.set(&["k000", "k001", "z"]);
    assert_eq!(std::mem::take(&mut rig.asked.0).len(), 499);
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 400, ..NOW });
    assert!(rig.asked.0.is_empty());
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 500, ..NOW });
    assert_eq!(rig.grant(), ["k000", "k001"]);
}

#[test]
fn a_command_that_has_run_with_others_does_not_get_the_refusal_of_their_home() {
    let mut rig = Rig::default();
    (0..2).for_each(|_| rig.set(&["a", "b", "c", "z"]));
    rig.set(&["a", "b", "y"]);
    while !rig.asked.0.is_empty() {
        let (request, TagStep { tag, ask }) = rig.asked.0.remove(0);
        let told = match ask {
            _ if tag == "z" => Err(Failure::TagFull),
            Ask::Lock(_) => Ok(Told::Granted(Vec::new())),
            Ask::Decide(_) => Ok(Told::Decided { values: vec![Value::Ok], read: Some(Vec::new()) }),
            _ => Ok(Told::Done),
        };
        rig.driver.absorb(&mut rig.asked, NOW, request, told.map(|it| Reply::Across(it.into()).into()));
        rig.driver.advance(&mut rig.asked, NOW);
    }
    let failures = Vec::from_iter(std::iter::from_fn(|| rig.driver.poll_done()).map(|(_, it)| it.err()));
    assert_eq!(failures, [Some(Failure::TagFull), Some(Failure::TagFull), None]);
}

fn set_all(keys: &[&str]) -> Vec<Op> {
    keys.iter().map(|&key| Op::Set { key: key.into(), value: "1".into() }).collect()
}

/// The commands run together, each with so much patience. From `refused_ms` on, tag `z` gives the failure, and for lack of room only
/// to steps that add data. Returns what each command gets, and how many attempts they all make.
fn run_joined(
    commands: &[(Vec<Op>, Millis)],
    (failure, refused_ms): (&Failure, Millis),
) -> (Vec<Option<Failure>>, usize) {
    let (mut rig, mut results) = (Rig::default(), BTreeMap::new());
    rig.set(&["a", "b", "c", "y"]);
    for (tag, (ops, patience_ms)) in (1..).zip(commands.iter().cloned()) {
        rig.driver.submit(
            &mut rig.asked,
            NOW,
            (tag, patience_ms),
            Command::Atomic { watches: Vec::new(), ops },
        );
    }
    assert_eq!(rig.driver.waiting(), commands.len());
    rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch));
    let (mut now, mut attempts) = (NOW, BTreeSet::new());
    while !rig.asked.0.is_empty() {
        let (request, step) = rig.asked.0.remove(0);
        let needs_room = !countersign_kv::only_deletes(&Command::Across(step.clone().into()));
        let is_refused = needs_room || !matches!(failure, Failure::TagFull | Failure::DiskFull);
        now = if step.tag == "z" { at(refused_ms) } else { now };
        if let Ask::Lock(lock) = &step.ask {
            attempts.insert(lock.name);
        }
        let decided =
            |it: &Decide| Told::Decided { values: vec![Value::Ok; it.ops.len()], read: Some(Vec::new()) };
        let told = match &step.ask {
            _ if step.tag == "z" && is_refused && !step.is_ending() => Err(failure.clone()),
            Ask::Lock(_) => Ok(Told::Granted(Vec::new())),
            Ask::Decide(it) => Ok(decided(it)),
            Ask::DecideEach(each) => Ok(Told::Each(each.iter().map(decided).collect())),
            _ => Ok(Told::Done),
        };
        rig.driver.absorb(&mut rig.asked, now, request, told.map(|it| Reply::Across(it.into()).into()));
        rig.driver.advance(&mut rig.asked, now);
        results.extend(std::iter::from_fn(|| rig.driver.poll_done()).map(|(tag, it)| (tag, it.err())));
    }
    (results.into_values().skip(1).collect(), attempts.len())
}

#[test]
fn a_joined_command_gets_no_failure_of_a_tag_that_it_does_not_name_however_late_that_comes() {
    let (own, stranger) = (set_all(&["a", "b", "c", "z"]), set_all(&["a", "b", "c", "d"]));
    let named = [Failure::Disputed("z".into()), Failure::Invalid("z".into()), Failure::Restoring];
    let transient = [Failure::Unavailable, Failure::Unproved, Failure::Contended, Failure::Overloaded];
    for failure in [Failure::TagFull, Failure::DiskFull].iter().chain(&named).chain(&transient) {
        // Tag `z` is the home, or is locked.
        for [first, second] in [[&own, &stranger], [&stranger, &own]] {
            let commands = [first, second, &stranger].map(|ops| (ops.clone(), PATIENCE_MS));
            let commands = [&commands[..], &[(stranger.clone(), 10 * PATIENCE_MS)]].concat();
            for (refused_ms, if_hasty) in [(0, None), (PATIENCE_MS - 1, Some(Failure::Overloaded))] {
                let (mut results, _) = run_joined(&commands, (failure, refused_ms));
                let refusal = results.remove(usize::from(*first != own));
                assert!(refusal.as_ref() == Some(failure) || (refusal.is_some() && refusal == if_hasty));
                assert_eq!(results, [if_hasty.clone(), if_hasty, None], "{failure:?} at {refused_ms} ms");
            }
        }
    }
}

#[test]
fn many_joined_writes_to_a_full_tag_cost_the_others_one_attempt() {
    let kinds = [["a", "b", "c", "z"], ["a", "b", "c", "d"]].map(|keys| (set_all(&keys), PATIENCE_MS));
    let (results, attempts) = run_joined(&vec![kinds; 8].concat(), (&Failure::TagFull, 0));
    assert_eq!((results, attempts), (vec![[Some(Failure::TagFull), None]; 8].concat(), 2));
}

#[test]
fn a_joined_command_that_only_reads_a_full_tag_does_not_keep_it_as_its_home() {
    let reader = [set_all(&["a", "b", "c"]), vec![Op::Get { key: "z".into() }]].concat();
    let commands = [set_all(&["a", "b", "c", "z"]), reader].map(|ops| (ops, PATIENCE_MS));
    assert_eq!(run_joined(&commands, (&Failure::TagFull, 0)).0, [Some(Failure::TagFull), None]);
}

#[test]
fn a_date_that_was_once_ahead_makes_no_later_command_younger() {
    let mut rig = Rig::default();
    let set = Write::SetMany { pairs: ["a", "z"].map(|key| (key.into(), "1".into())).into() };
    rig.driver.submit(
        &mut rig.asked,
        Now { unix_ms: 3_600_000, ..NOW },
        (0, PATIENCE_MS),
        Command::One(set.into()),
    );
    rig.set(&["b", "z"]);
    assert!(
        matches!(rig.asked.0.last(), Some((_, TagStep { ask: Ask::Lock(lock), .. })) if lock.since == 5_000)
    );
}

const WIDE: [&str; 9] = ["bank", "c1", "c2", "c3", "c4", "c5", "c6", "c7", "c8"];

fn at(steady_ms: Millis) -> Now {
    Now { steady_ms, ..NOW }
}

impl Rig {
    /// The first of these keys is the busiest, and the next three are busy too.
    fn wide() -> Self {
        let mut rig = Self::default();
        (0..10).for_each(|_| [&WIDE[..4], &["bank", "z"]].into_iter().for_each(|keys| rig.set(keys)));
        while !rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch)).is_empty() {}
        rig.set(&WIDE);
        rig
    }

    fn count(&self, is_such: impl Fn(&TagStep) -> bool) -> usize {
        self.asked.0.iter().filter(|(_, step)| is_such(step)).count()
    }
}

#[test]
fn a_wide_command_takes_its_homes_turn_and_then_all_its_locks_and_gives_up_the_turn_before_it_commits() {
    let mut rig = Rig::wide();
    assert_eq!(rig.grant(), ["bank"]);
    assert_eq!(rig.count(|step| matches!(&step.ask, Ask::Lock(it) if it.is_only_one)), 0);
    let mut locked = rig.grant();
    locked.sort();
    assert_eq!(locked, WIDE[1..]);
    let [(_, TagStep { ask: Ask::Finish(turn), .. }), (_, TagStep { ask: Ask::Decide(decide), .. })] =
        &rig.asked.0[..]
    else {
        panic!("{:?}", rig.asked.0)
    };
    assert!(turn.name != decide.name && turn.changes.is_empty() && rig.count(|step| step.tag == "bank") == 2);
}

#[test]
fn the_holder_of_a_turn_has_patience_with_the_one_before_and_with_no_other() {
    let mut rig = Rig::wide();
    rig.grant();
    let Ask::Lock(lock) = std::mem::take(&mut rig.asked.0).remove(0).1.ask else { panic!() };
    let mut is_heeded = |number, home: &str, now| {
        let hint = Hint { name: Name { number, driver: 9 }, home: home.into(), tag: Some("c1".into()) };
        rig.driver.handle_in_the_way(&mut rig.asked, now, hint);
        rig.asked.0.pop().is_some()
    };
    let wide = lock.name.number;
    assert!(!is_heeded(wide, "bank", at(50)));
    assert!(
        is_heeded(wide + 1, "bank", at(50))
            && is_heeded(wide, "z", at(50))
            && is_heeded(wide, "bank", at(100))
    );
}

#[test]
fn a_turn_that_never_comes_stops_no_command_and_a_late_one_is_given_up() {
    let mut rig = Rig::wide();
    let turn = std::mem::take(&mut rig.asked.0);
    rig.driver.advance(&mut rig.asked, at(900));
    assert!(rig.asked.0.is_empty());
    rig.driver.advance(&mut rig.asked, at(1_000));
    while rig.count(|step| matches!(step.ask, Ask::Lock(_))) > 0 {
        rig.answer(at(1_000), Told::Granted(Vec::new()));
    }
    assert!(matches!(
        &std::mem::replace(&mut rig.asked.0, turn)[..],
        [(_, TagStep { ask: Ask::Decide(_), .. })]
    ));
    rig.answer(at(1_000), Told::Granted(Vec::new()));
    assert!(rig.only_unlocks());
}

#[test]
fn a_holder_whose_locks_are_slow_gives_up_its_turn() {
    let mut rig = Rig::wide();
    rig.grant();
    rig.asked.0.clear();
    rig.driver.advance(&mut rig.asked, at(200));
    assert!(rig.only_unlocks());
}

#[test]
fn jammed_batches_of_different_banks_never_lock_a_bank() {
    for passed_ms in [100, 500] {
        let mut rig = Rig::default();
        for (at, bank) in ["y", "z"].into_iter().cycle().take(100).enumerate() {
            rig.set(&[&format!("c{at}"), bank]);
        }
        while !rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch)).is_empty() {}
        // Each bank's commit is passed by a later step of the same node.
        ["y", "z"].into_iter().for_each(|bank| rig.set(&[&format!("a{bank}"), bank]));
        rig.grant();
        rig.asked.0.clear();
        let later = at(passed_ms);
        rig.driver.submit(
            &mut rig.asked,
            later,
            (0, PATIENCE_MS),
            Command::One(Write::Delete { keys: vec!["d".into(), "e".into()] }.into()),
        );
        rig.answer(later, Told::Refused(Fault::ReadsTooMuch));
        rig.driver.advance(&mut rig.asked, at(passed_ms + 20));
        for (at, bank) in ["y", "z"].into_iter().cycle().take(8).enumerate() {
            let pay = |customer: String| Write::Delete { keys: vec![customer.into(), bank.into()] }.into();
            let ops = vec![pay(format!("f{at}")), pay(format!("g{at}"))];
            rig.driver.submit_batch(
                &mut rig.asked,
                NOW,
                (0, PATIENCE_MS),
                Command::Atomic { watches: Vec::new(), ops },
            );
        }
        assert!(rig.driver.waiting() > 0, "the banks are jammed");
        while !rig.asked.0.is_empty() {
            let (request, TagStep { tag, ask }) = rig.asked.0.remove(0);
            let is_lock = matches!(ask, Ask::Lock(_));
            assert!(!is_lock || (tag != "y" && tag != "z"), "it locks a bank");
            let result = if is_lock {
                Ok(Reply::Across(Told::Granted(Vec::new()).into()).into())
            } else {
                Err(Failure::Overloaded)
            };
            rig.driver.absorb(&mut rig.asked, at(passed_ms + 20), request, result);
            rig.driver.advance(&mut rig.asked, at(passed_ms + 20));
        }
        assert_eq!(rig.driver.waiting(), 0);
    }
}

/// One payment comes every `gap_ms` for two seconds, and has its lock after `lock_ms`. Returns how many entries of commits and of
/// `Forget` its home gets, which answers after `trip_ms`, and the longest that a commit was kept from it.
fn entries_at_home(gap_ms: Millis, lock_ms: Millis, trip_ms: Millis) -> (usize, usize, Millis) {
    let (mut rig, mut due, mut granted) = (Rig::default(), Vec::<(Millis, _, _)>::new(), BTreeMap::new());
    let (mut commits, mut forgets, mut kept_ms) = (0, 0, 0);
    for now_ms in 0..2_000 + lock_ms {
        if now_ms % gap_ms == 0 && now_ms < 2_000 {
            let pairs = vec![(format!("c{now_ms}").into(), "1".into()), ("z".into(), "1".into())];
            let pay = Command::One(Write::SetMany { pairs }.into());
            rig.driver.submit(&mut rig.asked, at(now_ms), (0, PATIENCE_MS), pay);
        }
        for (_, request, told) in due.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            rig.driver.absorb(&mut rig.asked, at(now_ms), request, Ok(Reply::Across(Box::new(told)).into()));
        }
        rig.driver.advance(&mut rig.asked, at(now_ms));
        for (request, step) in rig.asked.0.drain(..) {
            let decided = Told::Decided { values: vec![Value::Ok], read: Some(Vec::new()) };
            commits += usize::from(!step.is_ending() && step.tag == "z");
            forgets += usize::from(matches!(step.ask, Ask::Forget(_)));
            kept_ms = step.decisions().iter().map(|it| now_ms - granted[&it.name]).fold(kept_ms, Millis::max);
            let (took_ms, told) = match step.ask {
                Ask::Lock(lock) => {
                    granted.insert(lock.name, now_ms + lock_ms);
                    (lock_ms, Told::Granted(Vec::new()))
                }
                Ask::Decide(_) => (trip_ms, decided),
                Ask::DecideEach(each) => (trip_ms, Told::Each(vec![decided; each.len()])),
                _ => (trip_ms, Told::Done),
            };
            due.push((now_ms + took_ms, request, told));
        }
    }
    (commits, forgets, kept_ms)
}

#[test]
fn a_slow_home_gets_few_entries_even_of_late_commands_and_a_quick_or_idle_one_is_not_waited_for() {
    let (commits, _, kept_ms) = entries_at_home(5, 1, 60);
    assert!(commits <= 75 && kept_ms <= 30, "{commits} entries, and a wait of {kept_ms} ms");
    let (late, ..) = entries_at_home(20, 600, 90);
    assert!(late <= 50, "{late} entries");
    assert_eq!([entries_at_home(1, 1, 2).2, entries_at_home(100, 1, 60).2], [0, 0]);
}

#[test]
fn a_slow_home_is_seldom_told_to_forget() {
    assert!((1..=18).contains(&entries_at_home(5, 1, 60).1));
}

#[test]
fn a_slow_homes_hints_of_an_outcome_are_heeded_only_once_it_has_failed_to_forget_that() {
    let mut rig = Rig::default();
    rig.set(&["a", "z"]);
    rig.grant();
    let decided = rig.answer(NOW, Told::Decided { values: vec![Value::Ok], read: Some(Vec::new()) });
    rig.answer(NOW, Told::Done);
    rig.driver.advance(&mut rig.asked, at(20));
    let (forget, _) = rig.asked.0.remove(0);
    let hint = Hint { name: decided[0].decisions()[0].name, home: "z".into(), tag: None };
    [100, 900].into_iter().for_each(|ms| rig.driver.handle_old(&mut rig.asked, at(ms), hint.clone()));
    assert!(rig.asked.0.is_empty());
    let mut forget = Some(forget);
    for ms in (900..8_000).step_by(100) {
        forget
            .into_iter()
            .for_each(|it| rig.driver.absorb(&mut rig.asked, at(ms), it, Err(Failure::Unavailable)));
        rig.driver.advance(&mut rig.asked, at(ms + 20));
        assert_eq!(rig.count(|step| matches!(step.ask, Ask::Forget(_))), usize::from(ms < 7_000));
        forget = rig.asked.0.pop().map(|(request, _)| request);
    }
    [8_000, 8_400].into_iter().for_each(|ms| rig.driver.handle_old(&mut rig.asked, at(ms), hint.clone()));
    assert!(matches!(&rig.asked.0[..], [(_, TagStep { ask: Ask::Find { .. }, .. })]));
}

#[test]
fn a_slow_home_gets_few_recoveries_at_once_and_holds_up_none_of_another() {
    let mut rig = Rig::default();
    let begun = |rig: &mut Rig, home: &str, numbers: std::ops::Range<u64>| {
        rig.asked.0.clear();
        for name in numbers.map(|number| Name { number, driver: 9 }) {
            rig.driver.handle_old(
                &mut rig.asked,
                at(3_000),
                Hint { name, home: home.into(), tag: Some("a".into()) },
            );
        }
        rig.asked.0.len()
    };
    assert_eq!([begun(&mut rig, "y", 0..1_000), begun(&mut rig, "x", 0..100)], [512, 100]);
    // One step is quick, and then the node answers none.
    rig.asked.0.clear();
    rig.set(&["a", "z"]);
    rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch));
    (0..50).for_each(|at| rig.set(&[&format!("b{at}"), "z"]));
    rig.driver.advance(&mut rig.asked, at(3_000));
    assert_eq!(begun(&mut rig, "z", 0..1_000), 4);
}

#[test]
fn recoveries_that_wait_for_another_range_leave_their_home_its_room() {
    let mut rig = Rig::default();
    let name = |number| Name { number, driver: 9 };
    let hint = |number| Hint { name: name(number), home: "z".into(), tag: Some("down".into()) };
    for number in 0..600 {
        rig.driver.handle_old(&mut rig.asked, at(3_000), hint(number));
        assert_eq!(rig.answer(at(3_000), Told::Found(true)).len(), 1, "{number}");
        rig.answer(at(3_000), Told::Resolved { name: name(number), shares: Vec::new() });
        assert!(rig.only_unlocks());
        rig.asked.0.clear();
    }
}

#[test]
fn a_distant_node_that_is_full_gets_one_more_command_in_two_trips_and_not_at_every_review() {
    let mut rig = Rig::default();
    rig.set(&["a", "z"]);
    rig.answer(at(100), Told::Refused(Fault::ReadsTooMuch));
    (0..1_000).for_each(|at| rig.set(&[&format!("b{at}"), "z"]));
    (120..300).step_by(20).for_each(|ms| rig.driver.advance(&mut rig.asked, at(ms)));
    rig.asked.0.clear();
    (600..900).step_by(20).for_each(|ms| rig.driver.advance(&mut rig.asked, at(ms)));
    assert!((1..=2).contains(&rig.asked.0.len()), "{}", rig.asked.0.len());
}

/// A reader's router, with a range for each key.
#[derive(Default)]
struct Reader(Vec<(u32, Command)>);

impl Ranges for Reader {
    fn submit(&mut self, _: Now, request: u32, command: Command, _: Millis) {
        self.0.push((request, command));
    }

    fn is_doubted(&self, _: &[u8]) -> bool {
        false
    }

    fn leader_of(&self, _: &[u8]) -> Option<ProcessId> {
        Some(ProcessId(0))
    }

    fn range_of(&self, key: &[u8]) -> RangeId {
        RangeId(key[0].into())
    }

    fn may_lock(&self) -> bool {
        false
    }

    fn has(&self, _: Feature) -> bool {
        true
    }
}

#[test]
#[should_panic(expected = "the reader gets its values")]
fn known_issue_a_readers_key_reads_two_keys_that_never_rest() {
    let (mut driver, mut reader) = (Driver::default(), Reader::default());
    let read = Command::One(Op::GetMany { keys: vec!["a".into(), "z".into()] });
    driver.submit(&mut reader, NOW, (0, PATIENCE_MS), read);
    for steady_ms in 0..PATIENCE_MS {
        let (now, point) = (Now { steady_ms, ..NOW }, Mark { range: RangeId(0), index: steady_ms });
        for (request, command) in std::mem::take(&mut reader.0) {
            let values = vec![Value::List(vec![None])];
            let reply = match command {
                Command::Point { .. } => Reply::Mark(point),
                _ => Reply::Glimpse(Glimpse { values, point, has_changed: true }.into()),
            };
            driver.absorb(&mut reader, now, request, Ok(reply.into()));
        }
        driver.advance(&mut reader, now);
    }
    assert_ne!(driver.poll_done().unwrap().1, Err(Failure::Contended), "the reader gets its values");
}

/// The second write does not want the key for which the first waits, and the first has locked nothing.
#[test]
#[should_panic(expected = "it still waits in line")]
fn known_issue_a_write_of_several_tags_does_not_wait_behind_an_overlapping_one_that_is_stuck() {
    let mut rig = Rig::default();
    (0..20).for_each(|_| rig.set(&["a", "b", "c", "z"]));
    while !rig.answer(NOW, Told::Refused(Fault::ReadsTooMuch)).is_empty() {}
    rig.set(&["a", "b", "c", "z"]);
    rig.set(&["a", "b", "z"]);
    assert!(matches!(&std::mem::take(&mut rig.asked.0)[..], [(_, stuck)] if stuck.tag == "c"));
    rig.driver.advance(&mut rig.asked, Now { steady_ms: 600, ..NOW });
    assert_eq!(rig.grant(), ["a", "b"], "it still waits in line");
}
