//! Remembered replies that have left a node's memory.
//! And how long it keeps ids and snapshots, while one node's clock races or a voter is away.

use countersign_router::Failure;
use countersign_types::command::{Command, Op, Reply, Value, Write};
use countersign_types::disk::Space;
use countersign_types::report::Kind;
use countersign_types::sessions::{PAGE_SERIES, Ticket, session_of};
use countersign_types::snapshot::{At, Manage, Managed, Read};
use countersign_types::wire::client::ClientMessage;
use countersign_types::wire::replica::ReplicaMessage;
use countersign_types::{Message, Millis, Role, Span, codec};

use crate::cluster::{Cluster, FIRST, LOG_BYTES, Sent, bytes, found};
use crate::sessions::ticket_in;

/// Every copy has paged out a reply that its router has not had.
fn with_a_lost_reply() -> (Cluster, String) {
    let mut cluster = Cluster::new(3, 1);
    let (voters, value) = (cluster.voters(), "v".repeat(LOG_BYTES));
    let has_page = |cluster: &Cluster, node| {
        cluster.disk(node).contents(Space::Kept).keys().any(|key| key[0] == PAGE_SERIES)
    };
    cluster.set("k", &value);
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
    cluster.submit(0, Write::Take { key: bytes("k") }.into());
    cluster.run_until("every copy paged the reply out", |it| voters.iter().all(|&node| has_page(it, node)));
    (cluster, value)
}

#[test]
fn a_retry_gets_a_reply_from_the_store_under_a_new_leader() {
    let (mut cluster, value) = with_a_lost_reply();
    cluster.crash(cluster.voters()[0]);
    cluster.heal();
    assert_eq!(cluster.await_result(0), found(&value));
}

#[test]
fn a_copy_keeps_its_pages_when_the_nodes_own_records_are_damaged() {
    let (mut cluster, value) = with_a_lost_reply();
    cluster.run(500);
    for node in cluster.voters() {
        cluster.disk(node).damage_span(Space::Meta, Span::prefixed(b"pages"));
        cluster.restart(node);
    }
    cluster.heal();
    assert_eq!(cluster.await_result(0), found(&value));
}

#[test]
fn an_image_brings_large_replies_a_few_at_a_time() {
    const VALUE_BYTES: usize = 300_000;
    let mut cluster = Cluster::new(3, 1);
    let ([leader, _, emptied], value) = (cluster.voters(), "v".repeat(VALUE_BYTES));
    let keys: Vec<_> = (0..6).map(|number| format!("k{number}")).collect();
    keys.iter().for_each(|key| cluster.set(key, &value));
    cluster.crash(emptied);
    cluster.disk(emptied).wipe();
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
    keys.iter().for_each(|key| cluster.submit(0, Write::Take { key: bytes(key) }.into()));
    cluster.run(100);
    cluster.start(emptied);
    cluster.run_until("it had an image", |it| it.copy(emptied, FIRST).is_some_and(|copy| copy.ready));

    let is_piece = |sent: &&Sent| matches!(sent.message, Message::Replica(ReplicaMessage::Piece(_)));
    let sizes: Vec<_> =
        cluster.history.iter().filter(is_piece).map(|sent| codec::size(&sent.message)).collect();
    assert!(sizes.iter().sum::<usize>() > 6 * VALUE_BYTES, "{sizes:?}");
    assert!(sizes.iter().all(|&size| size < 2 * VALUE_BYTES), "{sizes:?}");
    // The new copy must now confirm each reply.
    cluster.crash(leader);
    cluster.heal();
    keys.iter().for_each(|_| assert_eq!(cluster.await_result(0), found(&value)));
}

const LIFE_MS: Millis = 20_000;
const DAY_MS: Millis = 86_400_000;

fn pay(cluster: &mut Cluster) -> i64 {
    let write = Write::Adjust { key: bytes("n"), delta: 1, floor: None, records: Vec::new() }.into();
    match cluster.ask(0, Command::One(Op::Once { id: bytes("payment"), write })) {
        Ok(Reply::One(Value::Integer(sum))) => sum,
        other => panic!("{other:?}"),
    }
}

/// Makes a snapshot, and returns a read in it.
fn snapshot_of_k(cluster: &mut Cluster) -> Command {
    let create = Command::Snapshots(Manage::Create { life_ms: LIFE_MS, owner: Default::default() }.into());
    let Ok(Reply::Snapshots(created)) = cluster.ask(0, create) else { panic!("no snapshot") };
    let Managed::Created(snapshot, _) = *created else { panic!("{created:?}") };
    Command::At(At { snapshot, read: Read::One(Op::Get { key: bytes("k") }) }.into())
}

/// An id and a snapshot must last for their lives and end soon after, while `meddle` is called every second.
fn assert_lives(mut cluster: Cluster, meddle: impl Fn(&mut Cluster)) {
    cluster.write("k");
    let (began_ms, first) = (cluster.now_ms(), pay(&mut cluster));
    let read = snapshot_of_k(&mut cluster);
    while cluster.now_ms() + 1000 < began_ms + LIFE_MS {
        meddle(&mut cluster);
        cluster.run(1000);
        assert_eq!((pay(&mut cluster), cluster.ask(0, read.clone())), (first, found("k")));
    }
    cluster.run(LIFE_MS / 2);
    assert_eq!(pay(&mut cluster), first + 1);
    assert_ne!(cluster.ask(0, read), found("k"));
    assert!(!cluster.reported.iter().any(|&kind| Kind::is_accusation(kind)), "{:?}", cluster.reported);
}

fn with_short_lives() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.once_ms = LIFE_MS);
    cluster
}

#[test]
fn no_node_whose_clock_jumps_by_days_ends_an_id_or_a_snapshot_early() {
    for position in 0..3 {
        let cluster = with_short_lives();
        let node = cluster.voters()[position];
        assert_lives(cluster, |cluster| *cluster.ahead_ms.entry(node).or_default() += 4 * DAY_MS);
    }
}

#[test]
fn a_snapshot_ends_on_time_although_the_leader_has_counted_far_longer_than_its_followers() {
    let mut cluster = Cluster::new(3, 1);
    let leads = |node: &_| cluster.copy(*node, FIRST).unwrap().leads;
    let leader = cluster.voters().into_iter().find(leads).unwrap();
    cluster.ahead_ms.insert(leader, DAY_MS);
    cluster.write("k");
    let read = snapshot_of_k(&mut cluster);
    cluster.run(LIFE_MS + LIFE_MS / 2);
    assert_ne!(cluster.ask(0, read), found("k"));
}

#[test]
fn ids_and_snapshots_end_on_time_without_the_voter_that_led() {
    let mut cluster = with_short_lives();
    let leads = |node: &_| cluster.copy(*node, FIRST).unwrap().leads;
    let leader = cluster.voters().into_iter().find(leads).unwrap();
    cluster.lose_power(leader);
    assert_lives(cluster, |_| {});
}

/// The first router adds one to `n`. It stands still while so many programs use its key that the range forgets the write's
/// number, and only then does the leader hear of the write: for the first time, or again if it `has_run`.
fn add_one_under_a_forgotten_number(cluster: &mut Cluster, has_run: bool) -> Result<Reply, Failure> {
    add_one_while_losing(cluster, has_run, |_| false)
}

fn add_one_while_losing(
    cluster: &mut Cluster,
    has_run: bool,
    is_lost: impl Fn(&Sent) -> bool + Copy + 'static,
) -> Result<Reply, Failure> {
    let router = cluster.with_role(Role::Router)[0];
    cluster.lose(is_lost);
    // The first may be refused for a while, until the others go on without a follower that answers nothing.
    (0..2).for_each(|_| cluster.set("n", "0"));
    cluster.lose(move |sent| {
        is_lost(sent) || (sent.touches(router) && matches!(sent.message, Message::Client(_)))
    });
    cluster.submit(0, Write::Adjust { key: bytes("n"), delta: 1, floor: None, records: Vec::new() }.into());
    let (write, paused_at) = (Vec::from_iter(cluster.lost.pop()), cluster.now_ms());
    cluster.paused.insert(router);
    cluster.deliver_again(if has_run { &write } else { &[] });
    cluster.run(2_000);
    let number = ticket_in(&write[0]).unwrap().number;
    for session in 1..300 {
        cluster.seal_as(
            router,
            Ticket { session: session_of(router, session), number, floor: 0 },
            <_>::default(),
        );
        cluster.run(20);
    }
    cluster.behind_ms.insert(router, cluster.now_ms() - paused_at);
    cluster.paused.clear();
    cluster.lose(is_lost);
    cluster.deliver_again(&write);
    cluster.deliver_all();
    cluster.await_result(0)
}

#[test]
fn a_write_whose_number_is_forgotten_runs_once_whatever_its_leader_says() {
    for (has_run, is_voter_down) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut cluster = Cluster::new(3, 1);
        if is_voter_down {
            cluster.crash(cluster.voters()[2]);
            cluster.run(10_000);
        }
        let result = add_one_under_a_forgotten_number(&mut cluster, has_run);
        assert_eq!(
            cluster.ask(1, Command::One(Op::Get { key: bytes("n") })),
            found("1"),
            "{has_run} {is_voter_down}: {result:?}"
        );
        assert_eq!(result, if has_run { Err(Failure::Unknown) } else { Ok(Reply::One(Value::Integer(1))) });
    }
}

#[test]
fn a_forgotten_write_takes_a_new_number_beside_a_follower_that_takes_no_entries() {
    #[derive(Clone, Copy, Debug)]
    enum Follower {
        Full,
        Behind,
        Emptied,
    }
    for case in [Follower::Full, Follower::Behind, Follower::Emptied] {
        for has_run in [false, true] {
            let mut cluster = Cluster::new(3, 1);
            cluster.amend(|charter| charter.limits.dead_after_ms = DAY_MS);
            cluster.write("k");
            let [.., follower] = cluster.voters();
            match case {
                Follower::Full => cluster.disk(follower).set_full(true),
                Follower::Behind => {}
                Follower::Emptied => {
                    cluster.crash(follower);
                    cluster.disk(follower).wipe();
                    cluster.start(follower);
                }
            }
            let is_withheld = move |sent: &Sent| {
                sent.to == follower
                    && matches!(
                        (case, &sent.message),
                        (Follower::Behind | Follower::Emptied, Message::Replica(_))
                    )
            };
            let result = add_one_while_losing(&mut cluster, has_run, is_withheld);
            let expected = if has_run { Err(Failure::Unknown) } else { Ok(Reply::One(Value::Integer(1))) };
            assert_eq!(result, expected, "{case:?}");
            assert_eq!(cluster.ask(1, Command::One(Op::Get { key: bytes("n") })), found("1"), "{case:?}");
        }
    }
}

/// The leader runs the write with one follower, and keeps it from the other. It then treats the write as new.
#[test]
fn a_forgotten_write_runs_once_on_a_follower_that_its_router_cannot_reach() {
    let mut cluster = Cluster::new(3, 1);
    cluster.amend(|charter| charter.limits.dead_after_ms = DAY_MS);
    cluster.write("k");
    let ([_, second, behind], router) = (cluster.voters(), cluster.with_role(Role::Router)[0]);
    let is_lost = move |sent: &Sent| {
        (sent.to == behind && matches!(sent.message, Message::Replica(_)))
            || (sent.touches(router) && sent.touches(second))
    };
    _ = add_one_while_losing(&mut cluster, true, is_lost);
    let sum = cluster.ask(1, Command::One(Op::Get { key: bytes("n") }));
    assert_ne!(sum, found("2"), "the write ran twice");
    assert_eq!(sum, found("1"));
}

#[test]
fn a_node_starts_without_the_page_of_replies_that_an_unapplied_repeat_needs() {
    let mut cluster = Cluster::new(3, 1);
    let ([leader, ..], value) = (cluster.voters(), "v".repeat(LOG_BYTES));
    let pages = Span::prefixed(&[PAGE_SERIES]);
    cluster.set("k", &value);
    cluster.lose(|sent| matches!(sent.message, Message::Client(_)));
    cluster.submit(0, Write::Take { key: bytes("k") }.into());
    let write = std::mem::take(&mut cluster.lost);
    cluster.deliver_again(&write);
    cluster.run_until("it paged the reply out", |it| {
        !it.disk(leader).contents_within(Space::Kept, &pages).is_empty()
    });
    cluster.deliver_all();

    cluster.lose(|sent| matches!(sent.message, Message::Client(_)) || crate::moves::has_entries(sent));
    let last = cluster.copy(leader, FIRST).unwrap().last.index;
    cluster.deliver_again(&write);
    cluster.deliver_all();
    assert_eq!(cluster.copy(leader, FIRST).unwrap().last.index, last + 1, "it has logged no repeat");
    cluster.slow_checkpoints.insert(leader);
    cluster.disk(leader).set_checkpoint_bytes(0);
    cluster.run(40);
    cluster.disk(leader).set_checkpoint_bytes(usize::MAX);
    assert!(cluster.disk(leader).complete_checkpoint());
    cluster.slow_checkpoints.clear();

    cluster.disk(leader).damage_span(Space::Kept, pages);
    cluster.crash(leader);
    cluster.try_start(leader).expect("the node does not start");
    cluster.heal();
    cluster.run_until("it had an image", |it| {
        it.copy(leader, FIRST).is_some_and(|it| it.ready && it.imaged_at > 0)
    });
    assert_eq!(cluster.await_result(0), found(&value));
}
