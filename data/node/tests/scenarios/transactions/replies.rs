//! A reply stays true: a repeat gets the first one, and an unknown outcome is known to be final before anything passes it.

use countersign_types::command::Lack;
use countersign_types::keys::MAX_VALUE_BYTES;

use super::*;

#[test]
fn a_repeat_across_tags_gets_its_first_reply_from_full_disks() {
    let mut cluster = two_ranges(3);
    let first = [("1", 30), ("2", 500)].map(|(id, amount)| cluster.ask(0, pay(id, amount)));
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(2_000);
    assert_eq!([("1", 30), ("2", 500)].map(|(id, amount)| cluster.ask(1, pay(id, amount))), first);
    assert_eq!(cluster.ask(1, pay("1", 31)), Ok(Reply::One(Value::Fault(Fault::IdReused))));
    assert_eq!(cluster.ask(1, pay("3", 30)), Err(Failure::DiskFull));
    let among_reads = |id| {
        Command::transaction(Vec::new(), [get(ALICE).ops(), pay(id, 30).ops(), get(BANK).ops()].concat())
    };
    let values = vec![Value::Bytes(bytes("70")), Value::Balances(vec![70, 130]), Value::Bytes(bytes("130"))];
    assert_eq!(
        ["1", "3"].map(|id| cluster.ask(1, among_reads(id))),
        [Ok(Reply::Each(values)), Err(Failure::DiskFull)]
    );
    assert_balances(&mut cluster, [70, 130]);
}

#[test]
fn full_disks_give_a_repeat_its_first_reply_beside_watches_and_new_writes() {
    let mut cluster = two_ranges(3);
    cluster.ask(0, pay("1", 30)).unwrap();
    let mut watch = |key| match cluster.ask(1, Command::Watch { keys: vec![bytes(key)] }) {
        Ok(Reply::Mark(mark)) => vec![(bytes(key), mark)],
        other => panic!("{other:?}"),
    };
    let (kept, broken) = (watch(ALICE), watch("changed"));
    cluster.set("changed", "1");
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(2_000);
    let mut repeat = |watches, more: &[Op]| {
        cluster.ask(1, Command::transaction(watches, [pay("1", 30).ops(), more].concat()))
    };
    let first = Value::Balances(vec![70, 130]);
    assert_eq!(repeat(kept.clone(), &[]), Ok(Reply::Each(vec![first.clone()])));
    assert_eq!(repeat(broken.clone(), &[]), Ok(Reply::Aborted));
    assert_eq!(repeat(broken, pay("2", 30).ops()), Ok(Reply::Aborted));
    let in_part = Ok(Reply::Each(vec![first, Value::Fault(Fault::LeftOut(Lack::Disk)), Value::Ok]));
    assert_eq!(repeat(Vec::new(), &[Op::Set { key: bytes("note"), value: bytes("paid") }]), in_part);
    assert_eq!(repeat(kept, pay("2", 30).ops()), in_part);
    assert_balances(&mut cluster, [70, 130]);
}

#[test]
fn a_repeat_gets_its_first_reply_though_the_reads_beside_it_have_grown_too_large() {
    let mut cluster = two_ranges(3);
    let reads = vec![Op::Get { key: bytes("large") }; 9];
    let command = Command::transaction(Vec::new(), [pay("1", 30).ops(), &reads].concat());
    cluster.ask(0, command.clone()).unwrap();
    cluster.set("large", &"v".repeat(MAX_VALUE_BYTES));
    let mut values = vec![Value::Fault(Fault::LeftOut(Lack::Size)); 10];
    values[0] = Value::Balances(vec![70, 130]);
    assert_eq!(cluster.ask(1, command), Ok(Reply::Each(values)));
}

#[test]
fn a_repeat_gets_its_first_reply_though_its_keys_have_grown_too_large_to_read() {
    let large = "v".repeat(MAX_VALUE_BYTES);
    for count in [5, 9] {
        let mut cluster = two_ranges(3);
        let keys = Vec::from_iter((0..count).map(|number| format!("{{a{number}}}")));
        let post = |id| {
            let checks =
                keys.iter().map(|key| Step { key: bytes(key), kind: StepKind::Equals(bytes("draft")) });
            let sets =
                keys[..5].iter().map(|key| Step { key: bytes(key), kind: StepKind::Set(bytes(&large)) });
            let write = Write::Steps { steps: checks.chain(sets).chain([adjust(BANK, 30)]).collect() }.into();
            Command::One(Op::Once { id: bytes(id), write })
        };
        keys.iter().for_each(|key| cluster.set(key, "draft"));
        assert_eq!(cluster.ask(0, post("1")), balances([130]));
        keys[5..].iter().for_each(|key| cluster.set(key, &large));
        assert_eq!(cluster.ask(1, post("1")), balances([130]));
        let new = cluster.ask(1, post("2"));
        assert!(
            matches!(new, Err(Failure::Invalid(_)) | Ok(Reply::One(Value::Fault(Fault::ReadsTooMuch)))),
            "{new:?}"
        );
    }
}

#[test]
fn an_unknown_payment_is_in_doubt_until_its_home_has_given_its_word() {
    let mut cluster = two_ranges(3);
    let is_in_doubt = |cluster: &mut Cluster| {
        cluster.run(500);
        let now = cluster.now;
        cluster.dispatcher(0).is_in_doubt(now, 0)
    };
    stop_at(&mut cluster, pay("1", 30), |ask| matches!(ask, Ask::Decide(_) | Ask::Resolve(_)));
    assert_eq!(cluster.await_result(0), Err(Failure::Unknown));
    assert!((0..40).all(|_| is_in_doubt(&mut cluster)));
    cluster.lose(|_| false);
    assert!((0..20).any(|_| !is_in_doubt(&mut cluster)));
    assert_balances(&mut cluster, [100, 100]);
}

#[test]
fn a_changed_watch_aborts_a_repeat_that_a_full_home_has_refused_for_its_other_writes() {
    let mut cluster = two_ranges(3);
    let once = |id| Op::Once { id: bytes(id), write: Write::Steps { steps: vec![adjust(ALICE, -1)] }.into() };
    cluster.ask(0, Command::One(once("1"))).unwrap();
    let watched = bytes("{alice}watched");
    let Ok(Reply::Mark(mark)) = cluster.ask(1, Command::Watch { keys: vec![watched.clone()] }) else {
        panic!()
    };
    cluster.set("{alice}watched", "1");
    cluster.with_role(Role::Node).into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(2_000);
    let command = Command::transaction(vec![(watched, mark)], vec![once("1"), once("2")]);
    assert_eq!(cluster.ask(1, command), Ok(Reply::Aborted));
}
