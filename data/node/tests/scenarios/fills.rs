//! A restore's batches, whose rows are one effect in bulk, are to everything else as any rows are.

use countersign_router::Failure;
use countersign_types::command::{Command, Export, Fault, Item, Op, Reply, Value};
use countersign_types::disk::Space;
use countersign_types::restore::{Fill, RestoreId, RestoreStep, Stage};
use countersign_types::snapshot::{LEASE_MS, Manage, Managed, Owner, SnapshotId};
use countersign_types::wire::client::{ClientMessage, Outcome};
use countersign_types::wire::replica::Cursor;
use countersign_types::{Message, Span};

use crate::cluster::{Cluster, bytes, found};

fn tag() -> Span {
    Span::prefixed(b"{t}")
}

fn advance(cluster: &mut Cluster, from: Option<Stage>, to: Option<Stage>) {
    let step = RestoreStep::Advance { restore: Box::default(), span: tag(), from: vec![from], to };
    cluster.ask(0, Command::Restore(step.into())).unwrap();
}

pub fn close(cluster: &mut Cluster) {
    advance(cluster, None, Some(Stage::Writing));
}

pub fn keys(count: usize) -> Vec<Item> {
    let item = |number| Item { key: format!("{{t}}{number:03}").into(), id: None, value: Some(bytes("new")) };
    (0..count).map(item).collect()
}

fn step(items: &[Item], to: Stage) -> Command {
    let items = countersign_types::items::Items::from_iter(items.iter().map(Item::view)).compress();
    let fill = Fill { restore: RestoreId::default(), span: tag(), from: Stage::Writing, to, items };
    Command::Restore(RestoreStep::Fill(fill).into())
}

pub fn fill(items: &[Item]) -> Command {
    step(items, Stage::Written)
}

fn export(at: Option<SnapshotId>) -> Command {
    Command::Export(Export { span: Span::default(), from: Cursor::START }.into()).at(at)
}

fn contents(cluster: &mut Cluster, at: Option<SnapshotId>) -> Vec<Item> {
    let Ok(Reply::Piece(piece)) = cluster.ask(0, export(at)) else { panic!("no piece") };
    piece.items.to_vec()
}

#[test]
fn a_batch_is_on_every_disk_as_it_was_sent_and_a_late_repeat_changes_nothing() {
    let (mut cluster, items) = (Cluster::new(3, 1), keys(300));
    close(&mut cluster);
    // Two stretches, as from a chain of backups, and a key that the restore has not closed.
    let stray = Item { key: bytes("u"), ..items[0].clone() };
    cluster.ask(0, fill(&[&items[290..], &items[..290], &[stray]].concat())).unwrap();
    cluster.voters().into_iter().for_each(|node| cluster.lose_power(node));
    cluster.voters().into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    assert_eq!(contents(&mut cluster, None), items);

    advance(&mut cluster, Some(Stage::Written), None);
    cluster.set("{t}000", "later");
    cluster.ask(0, fill(&items)).unwrap();
    assert_eq!(cluster.ask(0, Command::One(Op::Get { key: bytes("{t}000") })), found("later"));
    cluster.voters().into_iter().for_each(|node| cluster.disk(node).set_checkpoint_bytes(1));
    cluster.run(3_000);
    let stored = cluster.voters().map(|node| cluster.disk(node).contents(Space::Data));
    assert!(stored[0].len() == 300 && stored[0] == stored[1] && stored[0] == stored[2]);
}

#[test]
fn a_batch_with_any_item_that_no_command_could_store_writes_nothing() {
    let (mut cluster, sound) = (Cluster::new(3, 1), keys(1).remove(0));
    close(&mut cluster);
    for unsound in [
        Item { value: None, ..sound.clone() },
        Item { id: Some(bytes("id")), value: Some(bytes("")), ..sound.clone() },
        Item { key: [&b"{t}"[..], &[0; 5_000]].concat().into(), ..sound.clone() },
    ] {
        let reply = cluster.ask(0, fill(&[sound.clone(), unsound]));
        assert_eq!(reply, Ok(Reply::One(Value::Fault(Fault::Malformed))));
    }
    assert!(matches!(cluster.ask(0, step(&[sound], Stage::Writing)), Err(Failure::Invalid(_))));
    assert_eq!(contents(&mut cluster, None), []);
}

#[test]
fn a_watch_and_a_snapshot_from_before_a_batch_know_of_its_rows() {
    let (mut cluster, key) = (Cluster::new(3, 1), bytes("{t}007"));
    let Ok(Reply::Mark(mark)) = cluster.ask(0, Command::Watch { keys: vec![key.clone()] }) else { panic!() };
    let create = Manage::Create { life_ms: LEASE_MS, owner: Owner::BACKUP };
    let Ok(Reply::Snapshots(made)) = cluster.ask(0, Command::Snapshots(create.into())) else { panic!() };
    let Managed::Created(snapshot, _) = *made else { panic!("{made:?}") };
    close(&mut cluster);
    cluster.ask(0, fill(&keys(300))).unwrap();
    advance(&mut cluster, Some(Stage::Written), None);

    assert_eq!([Some(snapshot), None].map(|at| contents(&mut cluster, at).len()), [0, 300]);
    let guarded = Command::Atomic { watches: vec![(key.clone(), mark)], ops: vec![Op::Get { key }] };
    assert_eq!(cluster.ask(0, guarded), Ok(Reply::Aborted));
}

#[test]
fn a_follower_that_has_yet_to_apply_a_batch_exports_its_rows() {
    let (mut cluster, items) = (Cluster::new(3, 1), keys(3));
    close(&mut cluster);
    cluster.run(1_000);
    let leads = |node: &_| cluster.copy(*node, crate::cluster::FIRST).unwrap().leads;
    let leader = cluster.voters().into_iter().find(leads).unwrap();
    // The followers hear nothing more once the leader has answered.
    let has_answered = std::cell::Cell::new(false);
    cluster.lose(move |sent| {
        if let Message::Client(ClientMessage::Responses { responses, .. }) = &sent.message {
            has_answered.set(
                has_answered.get() || responses.iter().any(|it| matches!(it.outcome, Outcome::Done(..))),
            );
        }
        has_answered.get() && sent.from.id == leader && matches!(sent.message, Message::Replica(_))
    });
    cluster.ask(0, fill(&items)).unwrap();
    cluster.submit_command(0, export(None));
    cluster.deliver_all();
    let Some(Ok(Reply::Piece(piece))) = cluster.poll_result(0) else { panic!("no follower agreed") };
    assert_eq!(piece.items.to_vec(), items);
}
