//! A liar loses no write though its two honest peers fail in turn, and an honest range serves all the same.

use countersign_types::command::{Op, Reply, Value};
use countersign_types::wire::health::HealthMessage;
use countersign_types::wire::raft::{Entry, Link, Position, RaftMessage, Slice, opening};
use countersign_types::wire::replica::Body;
use countersign_types::{Message, ProcessId, Role};

use crate::altered::bodies;
use crate::cluster::{Cluster, FIRST, Sent, bytes};
use crate::moves::has_entries;
use crate::parting::{deny_a_write, forge};

/// With each order of the three voters.
fn each_cast() -> impl Iterator<Item = (Cluster, [ProcessId; 3])> {
    [[0, 1, 2], [1, 0, 2], [1, 2, 0], [2, 0, 1], [0, 2, 1], [2, 1, 0]].into_iter().map(|places| {
        let mut cluster = Cluster::new(3, 1);
        cluster.run(5_000);
        cluster.write("b");
        let voters = cluster.voters();
        (cluster, places.map(|at| voters[at]))
    })
}

/// The next write then takes no time, so no approver sees the liar's disk grow.
fn go_on_without(cluster: &mut Cluster, node: ProcessId) {
    cluster.crash(node);
    cluster.write("c");
}

#[track_caller]
pub fn assert_is_not_gone(cluster: &mut Cluster, key: &str) {
    cluster.run(20_000);
    cluster.submit(0, Op::Get { key: bytes(key) });
    assert_ne!(cluster.await_result(0), Ok(Reply::One(Value::Nil)), "an acknowledged write is gone");
}

/// The range has waited for its only honest holder. No copy can tell which of the other two lies, so operators say that.
#[track_caller]
fn assert_returns_with(cluster: &mut Cluster, [liar, holder]: [ProcessId; 2]) {
    cluster.heal();
    cluster.crash(liar);
    cluster.start(holder);
    cluster.amend(|charter| {
        let member = &mut charter.members[usize::from(liar.0)];
        member.former_keys.push(member.key);
        member.key = member.key.voided();
    });
    cluster.run(20_000);
    cluster.assert_holds("a");
}

#[test]
fn a_liar_loses_no_write_when_its_peers_fail_in_turn() {
    for (mut cluster, [liar, second, third]) in each_cast() {
        go_on_without(&mut cluster, third);
        deny_a_write(&mut cluster, liar, |cluster| {
            cluster.crash(second);
            cluster.start(third);
        });
        assert_is_not_gone(&mut cluster, "a");
        assert!(
            cluster.node(third).unwrap().owing().is_some(),
            "it does not say so:\n{}",
            cluster.describe()
        );
        assert_returns_with(&mut cluster, [liar, second]);
    }
}

/// The third copy has promised the liar the openings of later terms, and cannot tell which of the other two lies.
#[test]
#[should_panic(expected = "Err(Unavailable)")]
fn known_issue_the_range_then_returns_with_its_holder_once_the_liar_is_merely_down() {
    for (mut cluster, [liar, second, third]) in each_cast() {
        go_on_without(&mut cluster, third);
        deny_a_write(&mut cluster, liar, |cluster| {
            cluster.crash(second);
            cluster.start(third);
        });
        assert_is_not_gone(&mut cluster, "a");
        cluster.crash(liar);
        cluster.start(second);
        cluster.run(20_000);
        cluster.assert_holds("a");
    }
}

#[test]
fn nor_if_all_the_approvers_restart_in_between() {
    for (mut cluster, [liar, second, third]) in each_cast().take(2) {
        go_on_without(&mut cluster, third);
        deny_a_write(&mut cluster, liar, |cluster| {
            cluster.crash(second);
            cluster.run(3_000);
            cluster.with_role(Role::Approver).into_iter().for_each(|it| cluster.restart(it));
            cluster.start(third);
        });
        assert_is_not_gone(&mut cluster, "a");
    }
}

#[test]
fn an_honest_range_and_its_new_child_serve_after_failures_in_turn() {
    for (mut cluster, [_, second, third]) in each_cast() {
        cluster.crash(third);
        cluster.write("a");
        cluster.split("m");
        cluster.write("z");
        cluster.crash(second);
        cluster.start(third);
        cluster.run(2_000);
        ["a", "z"].into_iter().for_each(|key| cluster.assert_holds(key));
        ["c", "y"].into_iter().for_each(|key| cluster.write(key));
    }
}

#[test]
fn a_node_that_is_cut_off_from_a_peer_and_from_approvers_backs_no_write() {
    for hidden_from in 2..=4 {
        for (mut cluster, [liar, second, third]) in each_cast() {
            let far = [&cluster.with_role(Role::Approver)[..hidden_from], &[third]].concat();
            cluster.lose(move |it| {
                (it.touches(second) && far.iter().any(|&id| it.touches(id)))
                    || (it.touches(liar) && it.touches(third))
            });
            cluster.run(8_000);
            cluster.submit(0, Op::Set { key: bytes("a"), value: bytes("a") });
            assert!(cluster.await_result(0).is_err(), "a liar could deny it to the third copy");
        }
    }
}

#[test]
fn no_kind_of_restart_forgets_a_noted_write() {
    let restarts: [fn(&mut Cluster, ProcessId); 3] = [
        |it, node| it.crash(node),
        |it, node| {
            it.restart(node);
            it.crash(node);
        },
        |it, node| {
            it.run(2_000);
            it.lose_power(node);
        },
    ];
    for end in restarts {
        for (mut cluster, [liar, second, third]) in each_cast().take(2) {
            cluster.lose(move |sent| sent.to == third && has_entries(sent));
            deny_a_write(&mut cluster, liar, |cluster| {
                cluster.crash(second);
                cluster.heal();
                end(cluster, third);
                cluster.start(third);
            });
            assert_is_not_gone(&mut cluster, "a");
            assert_returns_with(&mut cluster, [liar, second]);
        }
    }
}

#[test]
fn a_crash_forgets_no_write_that_the_copy_had_promised_before_its_sync() {
    for (mut cluster, [liar, second, third]) in each_cast().take(2) {
        cluster.slow_logs.insert(third);
        deny_a_write(&mut cluster, liar, |cluster| {
            cluster.lose(move |sent: &Sent| sent.touches(second));
            cluster.crash(third);
            cluster.slow_logs.clear();
            cluster.start(third);
        });
        assert_is_not_gone(&mut cluster, "a");
    }
}

/// No honest disk need have the write afterwards. If none has, the range must stop and say so.
#[track_caller]
fn lose_the_disk_of(
    cluster: &mut Cluster,
    [liar, second, third]: [ProcessId; 3],
    meanwhile: impl FnOnce(&mut Cluster),
) {
    deny_a_write(cluster, liar, |cluster| {
        cluster.lose_power(second);
        cluster.disk(second).wipe();
        meanwhile(cluster);
        cluster.start(second);
    });
    assert_is_not_gone(cluster, "a");
    cluster.submit(0, Op::Get { key: bytes("a") });
    let is_served = cluster.await_result(0).is_ok();
    let says_so = [second, third].iter().any(|&node| cluster.node(node).unwrap().owing().is_some());
    assert!(is_served || says_so, "the range does not say that it waits:\n{}", cluster.describe());
}

#[test]
fn a_liar_and_a_lost_disk_hide_no_write_that_the_third_copy_was_out_for() {
    for (mut cluster, cast @ [.., third]) in each_cast() {
        go_on_without(&mut cluster, third);
        lose_the_disk_of(&mut cluster, cast, |cluster| cluster.start(third));
    }
}

#[test]
fn a_liar_and_a_lost_disk_hide_no_write_that_the_third_copy_noted_before_it_restarted() {
    for (mut cluster, cast @ [.., third]) in each_cast().take(2) {
        cluster.lose(move |sent| sent.to == third && has_entries(sent));
        lose_the_disk_of(&mut cluster, cast, |cluster| {
            cluster.heal();
            cluster.restart(third);
        });
    }
}

/// The two meet before the third copy has heard from any approver.
fn meet_before_collecting(restarts: bool) {
    for (mut cluster, cast @ [.., third]) in each_cast() {
        cluster.lose(move |sent| sent.touches(third));
        cluster.write("c");
        let is_parcel = |sent: &Sent| matches!(sent.message, Message::Health(HealthMessage::Parcels(_)));
        deny_a_write(&mut cluster, cast[0], |cluster| {
            cluster.lose_power(cast[1]);
            cluster.disk(cast[1]).wipe();
            cluster.lose(is_parcel);
            cluster.start(cast[1]);
        });
        if restarts {
            cluster.restart(cast[1]);
            cluster.run(10_000);
        }
        cluster.heal();
        assert_is_not_gone(&mut cluster, "a");
    }
}

#[test]
fn a_liar_and_a_lost_disk_hide_no_write_that_the_third_copy_has_yet_to_hear_of() {
    meet_before_collecting(false);
}

#[test]
fn nor_if_the_emptied_node_restarts_meanwhile() {
    meet_before_collecting(true);
}

/// Of two deposits approvers keep the later entry. One that a crash had taken from its maker would hide the next start's.
#[test]
fn no_deposit_leaves_before_its_makers_disk_has_it() {
    let (mut cluster, [_, second, third]) = each_cast().next().unwrap();
    go_on_without(&mut cluster, third);
    cluster.run(3_000);
    cluster.slow_logs.insert(second);
    cluster.lose(move |it| {
        it.from.id == second && matches!(it.message, Message::Health(HealthMessage::Deposit(..)))
    });
    cluster.lost.clear();
    // The leader says that the entry is committed, as a liar may.
    let acknowledged = |body| match body {
        Body::Raft(RaftMessage::Appended(it)) => Some(it),
        Body::Matched(matched) => matched.appended,
        _ => None,
    };
    let hash = cluster.history.iter().flat_map(bodies).filter_map(acknowledged).next_back().unwrap().hash;
    let held = Link { at: cluster.copy(second, FIRST).unwrap().last, hash };
    let term = held.at.term + 1;
    let entry = Entry::new(Position { term, index: held.at.index + 1 }, opening(&held.hash).to_vec().into());
    let slice = Slice {
        after: held.at,
        entries: vec![entry].into(),
        commit: held.at.index + 1,
        held: 0,
        oldest: false,
    };
    let leader = cluster.voters()[0];
    forge(&mut cluster, [leader, second], FIRST, term, RaftMessage::Append(slice));
    cluster.run(100);
    assert!(cluster.lost.is_empty(), "it has left");
    cluster.slow_logs.clear();
    cluster.run(100);
    assert!(!cluster.lost.is_empty());
}
