//! Amendments that operators sign as differences.

use countersign_testbed::{applied, member};
use countersign_types::charter::{Change, Conflict, Endorsed, MAX_RECENT};
use countersign_types::{Charter, Standing};

use crate::*;

fn enact(log: &mut Testbed, change: &Endorsed<Change>) {
    log.block(&[Entry::Amendment(applied(change, log.map.charter()))]).unwrap();
}

fn change_now(log: &mut Testbed, edit: impl FnOnce(&mut Charter)) {
    let change = log.change(edit);
    enact(log, &change);
}

fn add_node(name: &str) -> impl FnOnce(&mut Charter) {
    move |charter| charter.members.push(member(name.into(), Role::Node, "r0".into()))
}

#[test]
fn unrelated_changes_take_effect_in_any_order_and_only_once() {
    let first = cluster();
    let mut changes = [
        first.change(|it| it.members[0].maintenance_until_ms = 5),
        first.change(|it| it.members[1].weight = 2),
        first.change(|it| it.limits.copies = 5),
        first.change(|it| it.limits.once_ms = 7),
        first.change(add_node("x")),
        first.change(add_node("y")),
    ];
    for _ in 0..changes.len() {
        let mut log = first.clone();
        changes.rotate_left(1);
        changes.iter().for_each(|change| enact(&mut log, change));
        let charter @ Charter { members, limits, .. } = &**log.map.charter();
        assert_eq!(
            (members[0].maintenance_until_ms, members[1].weight, limits.copies, limits.once_ms),
            (5, 2, 5, 7)
        );
        assert!(charter.by_name("x").is_some() && charter.by_name("y").is_some());
        assert!(changes.iter().all(|change| change.value.applied_to(charter).is_err()));
    }
}

#[test]
fn a_change_that_has_been_undone_cannot_be_replayed_however_much_later() {
    let mut log = cluster();
    let old =
        [log.change(|it| it.members[0].standing = Standing::Draining), log.change(|it| it.limits.copies = 5)];
    old.iter().for_each(|change| enact(&mut log, change));
    change_now(&mut log, |it| (it.members[0].standing, it.limits.copies) = (Standing::Active, 3));
    let conflicts =
        |log: &Testbed| old.each_ref().map(|it| it.value.applied_to(log.map.charter()).unwrap_err());
    assert_eq!(conflicts(&log), [Conflict::Member("n0".into()), Conflict::Limit]);
    for _ in 0..MAX_RECENT {
        change_now(&mut log, |it| it.limits.once_ms += 1);
        conflicts(&log);
    }
    assert_eq!(
        (conflicts(&log), log.map.charter().recent.len()),
        ([Conflict::Base, Conflict::Base], MAX_RECENT)
    );
}

#[test]
fn whoever_submits_a_change_can_add_nothing_to_it() {
    let mut log = cluster();
    change_now(&mut log, |it| it.limits.once_ms = 7);
    let genuine = applied(&log.change(|it| it.members[1].weight = 2), log.map.charter());
    let forgeries: [fn(&mut Charter); 8] = [
        |it| it.members[1].weight = 3,
        |it| it.members[2].weight = 2,
        |it| it.operators_needed = 1,
        |it| _ = it.vouched_starts.insert(ProcessId(0), 1),
        |it| it.recent[1].parts.clear(),
        |it| _ = it.recent.remove(1),
        |it| it.recent.clear(),
        |it| it.follows = Some(it.recent[0].mark),
    ];
    for forge in forgeries {
        let mut forged = genuine.clone();
        forge(&mut forged.value);
        assert_eq!(rejection(&mut log, Entry::Amendment(forged)), Refusal::Unendorsed);
    }
    assert_eq!(conviction(&log, Command::Amend(genuine.into())), Refusal::RelayedAmendment);
}

#[test]
fn what_says_who_may_sign_is_signed_whole_and_voids_earlier_drafts() {
    let mut log = cluster();
    let edits: [fn(&mut Charter); 4] = [
        |it| it.operators_needed = 3,
        |it| it.members[24].address = "elsewhere:1".into(),
        |it| _ = it.vouched_starts.insert(ProcessId(0), 1),
        |_| {},
    ];
    assert!(edits.iter().all(|edit| Change::draft(log.map.charter(), &log.amendment(edit).value).is_none()));
    let draft = log.change(|it| it.members[1].weight = 2);
    log.amend(|_| {});
    assert_eq!(draft.value.applied_to(log.map.charter()), Err(Conflict::Base));

    let old = under(RulesVersion::V4, 6, 3, 1);
    assert_eq!(Change::draft(old.map.charter(), &old.amendment(|it| it.members[1].weight = 2).value), None);
}

#[test]
fn a_retirement_that_was_signed_to_follow_a_drain_gives_up_no_copy_of_a_node_that_dies() {
    let mut log = cluster();
    change_now(&mut log, |it| it.members[0].standing = Standing::Draining);
    let retirement = log.change(|it| it.members[0].standing = Standing::Retired);
    log.kill(&[ProcessId(0)]);
    let early = Entry::Amendment(applied(&retirement, log.map.charter()));
    assert!(matches!(rejection(&mut log, early), Refusal::StillHoldsCopies { .. }));
    settle(&mut log);
    enact(&mut log, &retirement);
}
