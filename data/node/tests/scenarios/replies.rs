//! Remembered replies that have left a node's memory.

use countersign_types::command::Write;
use countersign_types::disk::Space;
use countersign_types::sessions::PAGE_SERIES;
use countersign_types::wire::client::ClientMessage;
use countersign_types::{Message, Span};

use crate::cluster::{Cluster, LOG_BYTES, bytes, found};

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
