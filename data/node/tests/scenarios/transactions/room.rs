//! Transactions that meet a full tag, or a node that holds all the locks that it may.

use super::*;

#[test]
fn a_full_tag_gives_a_repeated_payment_its_first_reply_and_takes_no_new_one() {
    // The tag that keeps the id, another that is locked, and the home.
    for full in ["{alice}", "{bob}", "{zenith}"] {
        let pay = |id: &str| {
            let write =
                Write::Steps { steps: vec![adjust(ALICE, -2), adjust("{bob}", 1), adjust(BANK, 1)] }.into();
            Command::One(Op::Once { id: bytes(id), write })
        };
        let mut cluster = two_ranges(3);
        cluster.amend(|charter| charter.limits.range_bytes = 1 << 20);
        assert_eq!(cluster.ask(0, pay("made")), balances([98, 1, 101]));
        let is_refused = |number: &usize| {
            cluster.run(100);
            let set = Op::Set { key: bytes(&format!("{full}{number:04}")), value: vec![0; 16 << 10].into() };
            cluster.ask(0, Command::One(set)) == Err(Failure::TagFull)
        };
        (0..1000).find(is_refused).expect("the tag fills");
        assert_eq!(cluster.ask(0, pay("made")), balances([98, 1, 101]), "{full}");
        assert_eq!(cluster.ask(0, pay("new")), Err(Failure::TagFull), "{full}");
        await_no_locks(&mut cluster);
        assert_balances(&mut cluster, [98, 101]);
    }
}

#[test]
fn a_node_takes_no_more_locks_than_it_has_room_for_and_still_frees_them() {
    let mut cluster = two_ranges(3);
    cluster.lose(|sent| carries(sent, is_finish));
    let large = |number: usize| {
        let keys = (0..100).map(|at| bytes(&format!("{{a{number}}}{at:01000}"))).chain([bytes(BANK)]);
        Command::One(Write::Delete { keys: keys.collect() }.into())
    };
    let refused = (0..250).find(|&number| cluster.ask(0, large(number)) == Err(Failure::Overloaded));
    let refused = refused.expect("55 MB of locks were taken");
    cluster.write("plain writes go on");
    cluster.heal();
    await_no_locks(&mut cluster);
    assert_eq!(cluster.ask(0, large(refused)), Ok(Reply::One(Value::Integer(0))));
}

#[test]
fn a_full_disk_takes_no_transaction_that_would_lock_or_log_much_even_if_it_only_deletes() {
    let mut cluster = two_ranges(3);
    cluster.set("{a}large", &"v".repeat(100 << 10));
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(200);
    let keys = (0..100).map(|at| bytes(&format!("{at:01000}"))).collect();
    assert_eq!(cluster.ask(0, Command::One(Write::Delete { keys }.into())), Err(Failure::DiskFull));
    await_no_locks(&mut cluster);
    let takes = ["{a}large", BANK].map(|key| Op::from(Write::Take { key: bytes(key) }));
    assert_eq!(cluster.ask(0, Command::transaction(Vec::new(), takes.to_vec())), Err(Failure::DiskFull));
    await_no_locks(&mut cluster);
    let is_value = |sent: &Sent| countersign_types::codec::size(&sent.message) > 100 << 10;
    cluster.lose(is_value);
    assert_eq!(cluster.ask(0, Command::transaction(Vec::new(), takes.to_vec())), Err(Failure::DiskFull));
    assert!(cluster.lost.is_empty(), "a lock has returned the value, and so every copy remembers it");
    cluster.heal();
    assert!(takes.into_iter().all(|take| cluster.ask(0, Command::One(take)).is_ok()));
}

#[test]
fn a_transaction_of_the_most_keys_runs_though_each_has_an_id() {
    for counts in [[2_600, 1], [4_999, 1], [2_500, 2_500]] {
        let mut cluster = two_ranges(3);
        let keys = ["a", "z"].into_iter().zip(counts);
        let keys = keys.flat_map(|(tag, count)| (0..count).map(move |at| bytes(&format!("{{{tag}}}{at}"))));
        let ops = Vec::from_iter(keys.map(|key| {
            let steps = vec![Step { key: key.clone(), kind: StepKind::Adjust { delta: 5, floor: None } }];
            Op::Once { id: key, write: Write::Steps { steps }.into() }
        }));
        let command = Command::transaction(Vec::new(), ops);
        let value = |op: &Op| if op.writes() { Value::Balances(vec![5]) } else { Value::Ok };
        let first = Ok(Reply::Each(command.ops().iter().map(value).collect()));
        for router in 0..2 {
            let reply = cluster.ask(router, command.clone());
            assert!(reply == first, "{counts:?}: {:?}", reply.err());
        }
        assert_eq!(cluster.ask(1, get("{a}0")), found("5"), "its locks are freed");
    }
}
