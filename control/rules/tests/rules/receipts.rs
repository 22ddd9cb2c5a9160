use countersign_rules::Event;
use countersign_types::order::{Ending, Seat, Statement, Voters};
use countersign_types::{CopyId, Signed};

use super::*;

fn moving() -> (Testbed, Order) {
    let mut log = cluster();
    let request = balance(&log, RANGE);
    let order = order(&mut log, request);
    (log, order)
}

fn say(log: &mut Testbed, node: ProcessId, statement: &Statement) -> Result<Applied, Refusal> {
    log.block(&[log.statements(node, vec![statement.clone()])])
}

fn with_voters(receipt: &Statement, edit: impl FnOnce(&mut Voters)) -> Statement {
    let mut receipt = receipt.clone();
    if let Statement::Finished { voters, .. } = &mut receipt {
        edit(voters);
        voters.sort_unstable();
    }
    receipt
}

#[test]
fn a_majority_of_the_resulting_voters_closes_an_order() {
    let (mut log, order) = moving();
    let (receipt, [gone, stays, _]) = (log.done(&order), voters(&log, RANGE).try_into().unwrap());
    let added = spare(&log, RANGE);
    assert_eq!(say(&mut log, gone, &receipt), Err(Refusal::NothingNew));
    assert_eq!(say(&mut log, stays, &receipt).unwrap().touched, []);
    assert_eq!(say(&mut log, stays, &receipt), Err(Refusal::NothingNew));
    assert_eq!(log.map.version(RANGE), Some(0));

    let applied = say(&mut log, added, &receipt).unwrap();
    let moved =
        Event::Finished { range: RANGE, ending: Ending::Moved, removed: Some(gone), added: Some(added) };
    assert_eq!(applied.events, [moved]);
    assert_eq!((log.map.version(RANGE), log.map.order(RANGE), log.map.moves_done()), (Some(3), None, 1));
    assert!(voters(&log, RANGE).contains(&added) && !voters(&log, RANGE).contains(&gone));
}

#[test]
fn a_forged_signature_refuses_the_block() {
    let (mut log, order) = moving();
    let [_, honest, liar] = voters(&log, RANGE)[..] else { panic!() };
    let Entry::DatedStatements(signed) = log.statements(liar, vec![log.done(&order)]) else { panic!() };
    assert_eq!(
        rejection(&mut log, Entry::DatedStatements(Signed { signer: honest, ..signed })),
        Refusal::BadSignature
    );
}

#[test]
fn no_receipt_counts_that_the_order_does_not_allow() {
    let (mut log, order) = moving();
    let (receipt, old, added) = (log.done(&order), log.map.voters(RANGE), spare(&log, RANGE));
    let intruder = Seat { node: outsider(&log, RANGE), copy: CopyId::added_at(0) };
    let lies = [
        with_voters(&receipt, |voters| voters.retain(|seat| seat.node != added)),
        with_voters(&receipt, |voters| voters.push(intruder)),
        with_voters(&receipt, |voters| {
            *voters.iter_mut().find(|seat| seat.node == added).unwrap() = intruder
        }),
        with_voters(&log.abandoned(&order, false), |voters| voters[0] = intruder),
        log.done(&Order { version: 3, ..order }),
    ];
    for lie in &lies {
        assert_eq!(say(&mut log, old[2].node, lie), Err(Refusal::NothingNew), "{lie:?}");
    }

    log.kill(&[old[1].node]);
    log.close([with_voters(&receipt, |voters| {
        *voters.iter_mut().find(|seat| **seat == old[1]).unwrap() = old[0]
    })]);
    assert!(voters(&log, RANGE).contains(&old[0].node), "a dead voter may go in the source's place");
    assert_eq!(log.map.version(RANGE), Some(3));
}

#[test]
fn a_stalled_learner_leaves_the_window_for_a_time() {
    let (mut log, order) = moving();
    let (learner, window) = (spare(&log, RANGE), log.map.window(RANGE));
    let applied = log.close([log.abandoned(&order, true)]);
    assert!(applied.events.contains(&Event::Stalled { range: RANGE, node: learner }));
    assert_eq!((log.map.window(RANGE).len(), log.map.moves_done()), (4, 0));
    assert!(!log.map.window(RANGE).contains(&learner));
    assert_eq!(log.wait(600_000).touched, [RANGE]);
    assert_eq!(log.map.window(RANGE), window);
}

#[test]
fn a_majority_can_have_a_stalled_voter_repaired_and_can_take_it_back() {
    let mut log = cluster();
    let seats = log.map.voters(RANGE);
    let stalled = Statement::Stalled { range: RANGE, version: 0, seat: seats[0] };
    say(&mut log, seats[1].node, &stalled).unwrap();
    let stranger = outsider(&log, RANGE);
    assert_eq!(say(&mut log, stranger, &stalled), Err(Refusal::NothingNew));
    assert_eq!(log.map.due(RANGE), None);

    say(&mut log, seats[2].node, &stalled).unwrap();
    let repair = due_move(&log, RANGE);
    assert_eq!((repair.cause, repair.remove[0]), (Cause::Repair, seats[0].node));
    let order = order(&mut log, repair);
    log.close([log.abandoned(&order, false)]);
    assert_eq!((log.map.due(RANGE), log.map.degraded().len()), (None, 0));
}

#[test]
fn complaints_far_apart_do_not_add_up() {
    let mut log = cluster();
    let seats = log.map.voters(RANGE);
    let stalled = Statement::Stalled { range: RANGE, version: 0, seat: seats[0] };
    say(&mut log, seats[1].node, &stalled).unwrap();
    log.wait(60_000);
    say(&mut log, seats[2].node, &stalled).unwrap();
    assert_eq!(log.map.due(RANGE), None);
}

#[test]
fn the_two_ends_of_a_move_cannot_claim_between_them_to_have_removed_a_healthy_voter() {
    for (rules, is_taken) in [(RulesVersion::V1, true), (RulesVersion::V2, false)] {
        let mut log = under(rules, 24, 8, 240);
        let (request, old, added) = (balance(&log, RANGE), log.map.voters(RANGE), spare(&log, RANGE));
        let order = order(&mut log, request);
        let lie = with_voters(&log.done(&order), |voters| {
            *voters.iter_mut().find(|seat| **seat == old[1]).unwrap() = old[0]
        });
        [old[0].node, added].into_iter().for_each(|liar| drop(say(&mut log, liar, &lie).unwrap()));
        assert_eq!(log.map.order(RANGE).is_none(), is_taken);
        // The range did remove it, while it was dead, if a third voter says so too.
        assert_eq!(say(&mut log, old[2].node, &lie).is_ok(), !is_taken);
        assert!(!voters(&log, RANGE).contains(&old[1].node));
    }
}
