//! All the keys of a tag have one order, whichever copy is altered. And a tag is refused only while it is full.

use countersign_types::Failure;
use countersign_types::command::{Command, Item, Op, Reply, Step, StepKind, Value, Write};
use countersign_types::disk::{Space, Store};
use countersign_types::restore::{Replay, RestoreId, RestoreStep, Stage};

use crate::cluster::{Cluster, bytes, found};
use crate::moves::has_entries;

#[test]
fn a_write_that_failed_only_on_an_altered_leader_is_not_hidden_from_later_reads() {
    let step = |key, kind| Step { key: bytes(key), kind };
    let steps = vec![
        step("{t}guard", StepKind::Equals(bytes("1"))),
        step("{t}a", StepKind::Set(bytes("new"))),
        step("{t}b", StepKind::Set(bytes("new"))),
    ];
    // The router asks one follower for its opinion, and that must be the one that lags.
    for lagging in 1..3 {
        let mut cluster = Cluster::new(3, 1);
        let voters = cluster.voters();
        [("{t}guard", "1"), ("{t}b", "old")].into_iter().for_each(|(key, value)| cluster.set(key, value));
        cluster.run(100);
        cluster.disk(voters[0]).store().put(Space::Data, bytes("{t}guard"), Some(bytes("2")));
        cluster.lose(move |sent| sent.to == voters[lagging] && has_entries(sent));
        cluster.write("the others learn that it lags");

        cluster.submit_command(1, Command::One(Write::Steps { steps: steps.clone() }.into()));
        cluster.deliver_all();
        cluster.submit(0, Op::Set { key: bytes("{t}a"), value: bytes("later") });
        cluster.deliver_all();
        assert_eq!(cluster.poll_result(0), Some(Ok(Reply::One(Value::Ok))));

        cluster.submit(0, Op::Get { key: bytes("{t}b") });
        assert_ne!(cluster.await_result(0), found("old"));
        cluster.heal();
        cluster.settle();
        cluster.submit(0, Op::Get { key: bytes("{t}b") });
        assert_eq!(cluster.await_result(0), found("new"));
    }
}

#[test]
fn a_full_tag_takes_writes_again_once_the_limit_is_raised_or_its_keys_are_deleted() {
    const RANGE_BYTES: u64 = 1 << 20;
    let set = |cluster: &mut Cluster, number: usize| {
        let value = vec![0; 16 << 10].into();
        cluster.ask(0, Command::One(Op::Set { key: bytes(&format!("{{t}}{number:04}")), value }))
    };
    // The second deletion comes at each moment of the measuring that the first brings about.
    for pause_ms in [None, Some(1000), Some(1100), Some(1200), Some(1400), Some(1600), Some(2000)] {
        let mut cluster = Cluster::new(3, 1);
        cluster.amend(|charter| charter.limits.range_bytes = RANGE_BYTES);
        let is_refused = |&number: &usize| {
            cluster.run(100);
            set(&mut cluster, number) == Err(Failure::TagFull)
        };
        let count = (0..1000).find(is_refused).expect("the tag fills");
        cluster.run(10_000);
        let delete = |cluster: &mut Cluster, numbers: std::ops::Range<usize>| {
            let keys = numbers.map(|number| bytes(&format!("{{t}}{number:04}"))).collect();
            cluster.ask(0, Command::One(Write::Delete { keys }.into())).unwrap();
        };
        match pause_ms {
            None => cluster.amend(|charter| charter.limits.range_bytes = 256 * RANGE_BYTES),
            Some(pause_ms) => {
                delete(&mut cluster, 0..1);
                cluster.run(pause_ms);
                delete(&mut cluster, 1..count / 2);
            }
        }
        cluster.run(10_000);
        assert_eq!(set(&mut cluster, 0), Ok(Reply::One(Value::Ok)), "{pause_ms:?}");
    }
}

fn pay(cluster: &mut Cluster, id: &str) -> Result<Reply, Failure> {
    let write = Write::Adjust { key: bytes("{t}balance"), delta: 1, floor: None, records: Vec::new() };
    cluster.ask(0, Command::One(Op::Once { id: bytes(id), write: write.into() }))
}

#[test]
fn a_full_tag_gives_a_repeat_its_first_reply_and_takes_no_new_id() {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.range_bytes = 1 << 20);
    let first = pay(&mut cluster, "made");
    let is_refused = |number: &usize| {
        cluster.run(100);
        let set = Op::Set { key: bytes(&format!("{{t}}{number:04}")), value: vec![0; 16 << 10].into() };
        cluster.ask(0, Command::One(set)) == Err(Failure::TagFull)
    };
    (0..1000).find(is_refused).expect("the tag fills");
    assert_eq!(first, Ok(Reply::One(Value::Integer(1))));
    assert_eq!([pay(&mut cluster, "made"), pay(&mut cluster, "new")], [first, Err(Failure::TagFull)]);
}

#[test]
fn a_full_disk_gives_a_repeat_its_first_reply() {
    let mut cluster = Cluster::new(3, 1);
    let first = pay(&mut cluster, "made");
    cluster.voters().into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(2_000);
    assert_eq!(pay(&mut cluster, "made"), first, "the repeat was refused");
    assert_eq!(pay(&mut cluster, "new"), Err(Failure::DiskFull));
}

#[test]
fn a_full_tag_takes_writes_again_once_it_is_emptied_in_a_range_that_may_merge() {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.range_bytes = 1 << 20);
    let set = |cluster: &mut Cluster, key: String| {
        cluster.run(100);
        cluster.ask(0, Command::One(Op::Set { key: bytes(&key), value: vec![0; 16 << 10].into() }))
    };
    // Its neighbour is too large to absorb it.
    (0..32).for_each(|number| _ = set(&mut cluster, format!("{{a}}{number}")).unwrap());
    let is_refused = |number: &usize| set(&mut cluster, format!("{{t}}{number}")) == Err(Failure::TagFull);
    (0..1000).find(is_refused).expect("the tag fills");
    cluster.run(10_000);
    cluster.ask(0, Command::Purge { span: countersign_types::Span::prefixed(b"{t}") }).unwrap();
    cluster.run(10_000);
    assert_eq!(set(&mut cluster, "{t}0".into()), Ok(Reply::One(Value::Ok)));
}

/// Closes the tag `{t}`, and replays a change of one of its keys.
fn replay(cluster: &mut Cluster, value: Option<&str>) -> Result<(), Failure> {
    let (span, from) = (countersign_types::Span::prefixed(b"{t}"), Stage::Writing);
    let close = RestoreStep::Advance {
        restore: Box::default(),
        span: span.clone(),
        from: vec![None],
        to: Some(from),
    };
    cluster.ask(0, Command::Restore(close.into())).unwrap();
    let items = vec![Item { key: bytes("{t}0000"), id: None, value: value.map(bytes) }];
    let step = Replay { restore: RestoreId::default(), span, from, to: from, items, deltas: Vec::new() };
    cluster.ask(0, Command::Restore(RestoreStep::Replay(step).into())).map(drop)
}

#[test]
fn a_restore_writes_to_a_full_tag() {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.range_bytes = 1 << 20);
    let is_refused = |number: &usize| {
        cluster.run(100);
        let set = Op::Set { key: bytes(&format!("{{t}}{number:04}")), value: vec![0; 16 << 10].into() };
        cluster.ask(0, Command::One(set)) == Err(Failure::TagFull)
    };
    (0..1000).find(is_refused).expect("the tag fills");
    assert_eq!(replay(&mut cluster, Some("1")), Ok(()));
}

#[test]
fn a_replay_that_adds_nothing_may_run_on_a_full_disk() {
    let mut cluster = Cluster::new(3, 1);
    pay(&mut cluster, "made").unwrap();
    cluster.voters().into_iter().for_each(|node| cluster.disk(node).set_full(true));
    cluster.run(2_000);
    assert_eq!([None, Some("1")].map(|value| replay(&mut cluster, value)), [Ok(()), Err(Failure::DiskFull)]);
}
