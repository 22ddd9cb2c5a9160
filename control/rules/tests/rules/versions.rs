//! A released version of the rules never changes, or its logs would no longer replay.

use countersign_rules::OperatorSplit;
use countersign_types::order::Statement;
use countersign_types::{Hash, Standing};

use super::*;

/// Plays an arbitrary history with every kind of entry, late batches and illegal moves, and hashes its outcomes.
fn history(mut log: Testbed) -> Hash {
    let (nodes, mut outcomes, mut late) = (log.with_role(Role::Node), Hash::default(), None);
    for turn in 0..3_000u32 {
        let dice = Hash::of("dice", &turn).0.map(usize::from);
        let ranges: Vec<RangeId> = log.map.ranges().collect();
        let (node, range) = (nodes[dice[1] % nodes.len()], ranges[dice[2] % ranges.len()]);
        let (version, seats) = (log.map.version(range).unwrap(), log.map.voters(range));
        let orders: Vec<Order> = log.map.orders().skip(dice[3] % 2).step_by(2).cloned().collect();
        let batch = |log: &Testbed, commands| Entry::Batch(log.batch_by(log.map.coordinator(), commands));
        let entries = match dice[0] % 16 {
            0 => {
                log.find_silent(&[node]);
                vec![batch(&log, log.incarnations(&[node]).into_iter().map(Command::DeclareDead).collect())]
            }
            1 => {
                log.revive(&nodes.iter().copied().filter(|&node| log.map.is_dead(node)).collect::<Vec<_>>());
                Vec::new()
            }
            2..=4 => {
                let due = ranges.iter().filter(|&&range| matches!(log.map.due(range), Some(Ok(_))));
                vec![batch(&log, due.map(|&range| Command::Move(due_move(&log, range))).collect())]
            }
            5..=7 => {
                let cause = [Cause::Balance, Cause::Balance, Cause::Repair, Cause::Stray][dice[4] % 4];
                let to = log.map.window(range).into_iter().chain([node]).skip(dice[5] % 4);
                let moves = to.map(|to| Move::new(range, version, seats[dice[6] % 3].node, to, cause));
                Vec::from_iter(late.replace(batch(&log, moves.map(Command::Move).collect())))
            }
            8 | 9 => log.receipts(orders.iter().map(|order| log.done(order))),
            10 => log.receipts(orders.iter().map(|order| log.abandoned(order, dice[4] % 4 > 0))),
            11 => {
                let stalled = vec![Statement::Stalled { range, version, seat: seats[0] }];
                seats[1..].iter().map(|seat| log.statements(seat.node, stalled.clone())).collect()
            }
            12 => {
                let at = format!("k{:09}{turn}", range.0).into();
                vec![match dice[4] % 2 {
                    0 => Entry::Split(log.decision(log.map.charter(), OperatorSplit { range, version, at })),
                    _ => log.statements(seats[0].node, vec![Statement::WantSplit { range, version, at }]),
                }]
            }
            13 => vec![Entry::Amendment(log.amendment(|charter| {
                let member = &mut charter.members[usize::from(node.0)];
                match dice[4] % 8 {
                    0 => charter.limits.copies = 8 - charter.limits.copies,
                    1 => member.standing = Standing::Draining,
                    _ => (member.standing, member.weight) = (Standing::Active, 1 + dice[5] as u32 % 2),
                }
            }))],
            _ => {
                log.wait([100, 4_000, 200_000][dice[4] % 3]);
                log.draw();
                Vec::new()
            }
        };
        let outcome =
            log.block(&entries).ok().map(|applied| (applied.orders, applied.verdicts, applied.digest));
        outcomes = Hash::of("outcomes", &(outcomes, outcome));
    }
    assert!(log.map.moves_done() > 500 && log.map.term() > 10);
    outcomes
}

fn histories(rules: RulesVersion) -> [String; 3] {
    [(24, 8), (9, 3), (6, 2)].map(|(nodes, racks)| {
        let mut genesis = genesis(nodes, racks, 100);
        // The hashes cover the charter, which had this rate when they were made.
        (genesis.charter.rules, genesis.charter.limits.repair_bytes_per_s) = (rules, 200 << 20);
        format!("{:?}", history(Testbed::from_genesis(&genesis)))
    })
}

/// These hashes were made by release 0.2.0.
#[test]
fn the_first_rules_decide_as_they_always_have() {
    assert_eq!(histories(RulesVersion::V1), ["49f004eda26f", "63e313a45397", "5bc2bf74e24f"]);
}

#[test]
fn the_second_rules_decide_as_they_always_have() {
    assert_eq!(histories(RulesVersion::V2), ["52d1b52b3f4e", "7bcd3479ee5e", "db4fc5f8f999"]);
}

/// These hashes were made by the release of format 5.
#[test]
fn the_fourth_rules_decide_as_they_always_have() {
    assert_eq!(histories(RulesVersion::V4), ["b389a9a352bf", "397070bd93ab", "4aa7d7089f9c"]);
}

/// These hashes were made by the release of format 7.
#[test]
fn the_sixth_rules_decide_as_they_always_have() {
    assert_eq!(histories(RulesVersion::V6), ["883bc2d3e39e", "aff677ee69bd", "68cdd0d37f98"]);
}
