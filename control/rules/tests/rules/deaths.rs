use countersign_rules::Refusal::*;
use countersign_rules::bounds::{TESTIMONY_LIFETIME_MS, TESTIMONY_REFRESH_MS};
use countersign_rules::{Backlog, Event, Incarnation, Testimony, Waiver};

use super::*;

const NODE: ProcessId = ProcessId(0);

fn death(log: &Testbed, node: ProcessId) -> Command {
    Command::DeclareDead(log.map.incarnation(node))
}

fn silence(log: &Testbed) -> Testimony {
    Testimony { time_ms: log.time_ms, silent: log.incarnations(&[NODE]), ..Testimony::default() }
}

#[test]
fn a_death_needs_three_approvers_and_deletes_nothing() {
    let mut log = cluster();
    assert_eq!(conviction(&log, death(&log, NODE)), NoEvidence);
    log.testify(2, silence(&log));
    assert_eq!(conviction(&log, death(&log, NODE)), NoEvidence);
    let copies = log.map.ranges_on(NODE);
    log.wait(TESTIMONY_REFRESH_MS);
    assert_eq!(log.kill(&[NODE]).events, [Event::Died(NODE)]);
    assert_eq!((log.map.ranges_on(NODE), log.map.degraded().collect()), (copies.clone(), copies));
}

#[test]
fn evidence_lapses_and_can_be_withdrawn_without_blaming_the_coordinator() {
    for withdrawn in [false, true] {
        let mut log = cluster();
        log.find_silent(&[NODE]);
        log.wait(TESTIMONY_LIFETIME_MS - 1_000);
        let planned = log.batch_by(log.map.coordinator(), vec![death(&log, NODE)]);
        let _ = if withdrawn { log.testify(1, Testimony::default()) } else { log.wait(2_000) };
        assert_eq!(only_refusal(&log.block(&[Entry::Batch(planned)]).unwrap()), (NoEvidence, false));
        assert_eq!(conviction(&log, death(&log, NODE)), NoEvidence);
    }
}

#[test]
fn a_node_that_returns_is_revived_and_old_evidence_is_void() {
    let mut log = cluster();
    let (first_death, old_evidence) = (death(&log, NODE), silence(&log));
    log.kill(&[NODE]);
    assert_eq!(conviction(&log, death(&log, NODE)), WrongLife);
    assert_eq!(log.revive(&[NODE]).events, [Event::Revived(NODE)]);
    assert_eq!(log.map.degraded().len(), 0);
    log.testify(3, old_evidence);
    assert_eq!(conviction(&log, first_death), WrongLife);
    assert_eq!(conviction(&log, death(&log, NODE)), NoEvidence);
}

#[test]
fn only_nodes_die() {
    let log = cluster();
    assert_eq!(conviction(&log, death(&log, log.with_role(Role::Approver)[0])), UnknownNode);
}

#[test]
fn maintenance_holds_off_a_death() {
    let mut log = cluster();
    let until_ms = log.time_ms + 60_000;
    log.amend(|charter| charter.members[0].maintenance_until_ms = until_ms);
    log.find_silent(&[NODE]);
    assert_eq!(conviction(&log, death(&log, NODE)), InMaintenance);
    log.wait(60_000);
    assert_eq!(log.kill(&[NODE]).events, [Event::Died(NODE)]);
}

#[test]
fn past_two_racks_operators_must_sign() {
    let mut log = cluster();
    let nodes = log.with_role(Role::Node);
    assert_eq!(log.kill(&nodes[1..7]).events.len(), 6);
    log.find_silent(&[NODE]);
    assert_eq!(conviction(&log, death(&log, NODE)), TooManyDeaths);
    assert!(Backlog::default().blocked(&log.map)[0].contains("n0; too many nodes are dead"));

    let waiver = log.decision(log.map.charter(), Waiver { nodes: log.incarnations(&[NODE, nodes[9]]) });
    log.block(&[Entry::Waiver(waiver.clone())]).unwrap();
    assert_eq!(conviction(&log, death(&log, nodes[9])), NoEvidence, "a waiver is not evidence");
    assert_eq!(log.propose(vec![death(&log, NODE)]).events, [Event::Died(NODE)]);
    log.revive(&[NODE]);
    assert_eq!(rejection(&mut log, Entry::Waiver(waiver)), WrongLife);
    assert_eq!(Testbed::new(100, 50, 1).map.death_limit(), 15);
}

/// Two racks of five are admitted, and their hosts never start.
fn with_unstarted_racks(rules: RulesVersion) -> Testbed {
    let mut genesis = countersign_testbed::genesis(12, 4, 64);
    genesis.charter.rules = rules;
    let mut log = Testbed::from_genesis(&genesis);
    let node = |number| {
        countersign_testbed::member(format!("new{number}"), Role::Node, format!("new{}", number % 2))
    };
    log.amend(|charter| charter.members.extend((0..10).map(node)));
    assert_eq!(log.kill(&log.with_role(Role::Node)[12..]).events.len(), 10);
    log
}

#[test]
fn nodes_that_die_empty_neither_use_up_the_limit_nor_raise_it() {
    let mut log = with_unstarted_racks(RulesVersion::V5);
    assert_eq!(log.kill(&log.with_role(Role::Node)[1..7]).events.len(), 6);
    log.find_silent(&[NODE]);
    assert_eq!(conviction(&log, death(&log, NODE)), TooManyDeaths);

    let mut log = with_unstarted_racks(RulesVersion::V4);
    log.find_silent(&[NODE]);
    assert_eq!(conviction(&log, death(&log, NODE)), TooManyDeaths, "old logs must replay");
}

/// Otherwise one rack after another could be silenced, until the copies were all on the attacker's nodes.
#[test]
fn a_dead_node_still_counts_once_its_copies_have_been_made_again() {
    let mut log = Testbed::new(24, 8, 64);
    let nodes = log.with_role(Role::Node);
    for &node in &nodes[1..7] {
        log.kill(&[node]);
        for range in log.map.ranges_on(node) {
            log.propose(vec![Command::Move(due_move(&log, range))]);
        }
        log.finish_orders();
        assert_eq!(log.map.copies_on(node), 0);
    }
    log.find_silent(&[NODE]);
    assert_eq!(conviction(&log, death(&log, NODE)), TooManyDeaths);
}

#[test]
fn testimony_is_recent_bounded_and_an_approvers() {
    let mut log = cluster();
    let approver = log.identity(log.with_role(Role::Approver)[0]);
    let valid = silence(&log);
    let old = Testimony { time_ms: log.time_ms - TESTIMONY_LIFETIME_MS - 1, ..valid.clone() };
    assert_eq!(rejection(&mut log, Entry::Testimony(approver.sign(old))), ExpiredTestimony);
    let huge = Testimony { heard: vec![Incarnation { node: NODE, epoch: 0 }; 100], ..valid.clone() };
    assert_eq!(rejection(&mut log, Entry::Testimony(approver.sign(huge))), TestimonyTooLarge);
    let by_coordinator = log.identity(log.map.coordinator()).sign(valid.clone());
    assert_eq!(rejection(&mut log, Entry::Testimony(by_coordinator)), WrongSigner);
    log.block(&[Entry::Testimony(approver.sign(valid.clone()))]).unwrap();
    assert_eq!(rejection(&mut log, Entry::Testimony(approver.sign(valid))), NothingNew);
}
