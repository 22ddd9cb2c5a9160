//! Remembered replies that have left a node's memory.

use countersign_types::Message;
use countersign_types::command::Write;
use countersign_types::disk::Space;
use countersign_types::sessions::PAGE_SERIES;
use countersign_types::wire::client::ClientMessage;

use crate::cluster::{Cluster, LOG_BYTES, bytes, found};

#[test]
fn a_retry_gets_a_reply_from_the_store_under_a_new_leader() {
    let mut cluster = Cluster::new(3, 1);
    let (voters, value) = (cluster.voters(), "v".repeat(LOG_BYTES));
    let has_page = |cluster: &Cluster, node| {
        cluster.disk(node).contents(Space::Kept).keys().any(|key| key[0] == PAGE_SERIES)
    };
    cluster.set("k", &value);
    cluster.lose(|sent| matches!(sent.message, Message::Client(ClientMessage::Responses { .. })));
    cluster.submit(0, Write::Take { key: bytes("k") }.into());
    cluster.run_until("every copy paged the reply out", |it| voters.iter().all(|&node| has_page(it, node)));
    cluster.crash(voters[0]);
    cluster.heal();
    assert_eq!(cluster.await_result(0), found(&value));
}
