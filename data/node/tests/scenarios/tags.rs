//! All the keys of a tag have one order, whichever copy is altered.

use countersign_types::Message;
use countersign_types::command::{Command, Op, Reply, Step, StepKind, Value, Write};
use countersign_types::disk::{Space, Store};

use crate::cluster::{Cluster, bytes, found};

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
        cluster
            .lose(move |sent| sent.touches(voters[lagging]) && matches!(sent.message, Message::Replica(_)));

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
