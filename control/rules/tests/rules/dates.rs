//! Since version 3 of the rules, what a node has signed counts once, and only while it is recent.

use countersign_rules::Refusal::*;
use countersign_rules::bounds::HEAD_LIFETIME_MS;
use countersign_types::acts::Record;
use countersign_types::order::{DatedStatements, Statement, Statements};
use countersign_types::{Hash, codec};

use super::*;

fn stalled(log: &Testbed, accused: usize) -> Statement {
    Statement::Stalled { range: RANGE, version: 0, seat: log.map.voters(RANGE)[accused] }
}

/// The first voter's word against another.
fn accusation(log: &Testbed, accused: usize) -> Entry {
    log.statements(voters(log, RANGE)[0], vec![stalled(log, accused)])
}

#[test]
fn a_logged_statement_never_counts_again_though_its_vote_has_lapsed() {
    for (rules, later) in [(RulesVersion::V2, Ok(())), (RulesVersion::V3, Err(LapsedStatements))] {
        let mut log = under(rules, 24, 8, 240);
        let said = [accusation(&log, 1)];
        log.block(&said).unwrap();
        assert!(matches!(log.block(&said), Err(NothingNew | RepeatedStatements)));
        log.wait(600_000);
        assert_eq!(log.block(&said).map(drop), later);
    }
}

#[test]
fn a_statement_that_was_kept_back_counts_neither_after_a_later_one_nor_once_its_head_is_old() {
    let mut log = cluster();
    let (first, second) = (accusation(&log, 1), accusation(&log, 2));
    let mut idle = log.clone();
    log.block(&[second]).unwrap();
    assert_eq!(rejection(&mut log, first.clone()), RepeatedStatements);

    idle.wait(0);
    idle.wait(HEAD_LIFETIME_MS);
    assert_eq!(rejection(&mut idle, first), LapsedStatements);
}

#[test]
fn a_map_from_a_checkpoint_refuses_the_same_replay() {
    let mut log = cluster();
    let said = accusation(&log, 1);
    log.block(std::slice::from_ref(&said)).unwrap();
    let digest = log.map.digest();
    log.map = codec::decode(&codec::encode(&log.map)).unwrap();
    assert_eq!((log.map.digest(), rejection(&mut log, said)), (digest, RepeatedStatements));
}

#[test]
fn statements_from_before_the_upgrade_or_from_another_branch_count_for_nothing() {
    let mut log = under(RulesVersion::V2, 24, 8, 240);
    let (node, statements) = (log.identity(voters(&log, RANGE)[0]), vec![stalled(&log, 1)]);
    let undated = Entry::Statements(node.sign(Statements(statements.clone())));
    let at = |head| {
        Entry::DatedStatements(node.sign(DatedStatements {
            head,
            part: 0,
            statements: statements.clone(),
            record: None,
        }))
    };
    assert_eq!(log.block(&[at(log.head())]).unwrap_err(), BeforeThirdRules);

    log.amend(|charter| charter.rules = RulesVersion::V3);
    assert_eq!(rejection(&mut log, undated.clone()), NothingNew);
    log.wait(2 * HEAD_LIFETIME_MS);
    assert_eq!(rejection(&mut log, undated), LapsedStatements);
    let elsewhere = countersign_types::block::Head { hash: Hash::default(), ..log.head() };
    assert_eq!(rejection(&mut log, at(elsewhere)), UnknownHead);
}

#[test]
fn a_voter_cannot_make_news_by_changing_whom_it_calls_stalled() {
    for (rules, expected) in [(RulesVersion::V2, 100), (RulesVersion::V3, 2)] {
        let mut log = under(rules, 24, 8, 240);
        let logged = (0..100).filter(|turn| log.block(&[accusation(&log, 1 + turn % 2)]).is_ok());
        assert_eq!(logged.count(), expected);
    }
}

#[test]
fn nor_by_changing_its_receipt() {
    for (rules, expected) in [(RulesVersion::V2, 100), (RulesVersion::V3, 1)] {
        let mut log = under(rules, 24, 8, 240);
        let request = balance(&log, RANGE);
        let (order, node) = (order(&mut log, request), voters(&log, RANGE)[1]);
        let receipts = [log.done(&order), log.abandoned(&order, false)];
        let logged = (0..100)
            .filter(|turn| log.block(&[log.statements(node, vec![receipts[turn % 2].clone()])]).is_ok());
        assert_eq!(logged.count(), expected);
    }
}

#[test]
fn a_record_is_logged_once_however_often_it_is_signed() {
    let (mut log, node) = (cluster(), ProcessId(3));
    let mut offer = |number| {
        let record = Some(Record { number, acts: Vec::new() });
        let dated = DatedStatements { head: log.head(), part: 0, statements: Vec::new(), record };
        log.block(&[Entry::DatedStatements(log.identity(node).sign(dated))]).is_ok()
    };
    assert_eq!([1, 1, u32::MAX, 2, 1].map(&mut offer), [true, false, false, true, false]);
}
